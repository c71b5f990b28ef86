// Tells the clients that watch a serving port what it has, as it gets it.
//
// 1. It keeps each relay's latest announcement, and passes one on at once to those who want news.
//    Those are also given a second relay's word of it (see News).
// 2. All are told once it can serve the whole of that announcement's tip.
// 3. Some are told that half a second later: those who asked for it, and those who want no news if
//    they were just told of another and a better tip is known. A run of blocks so costs them few
//    datagrams. A word that has come here late does not wait again.
// 4. While most relays have a block, a watcher also learns of it from its own relays or guide.
//    Otherwise word of it is repeated, until the watcher has noted it or its next poll is due.
// 5. All that it sends bears its Ways. A change that matters does not wait for that: at the next
//    review, the watchers who carry get a Watching that answers no poll.
//
// Watchers have Places, and what they are told is rationed like any reply.
#pragma once

#include "neighbours/requests.h"

namespace tessera::neighbours {

// Whether its relay may be the only one with that block. Any relay that a client relies on hears
// half of the roster, and so hears one that any majority hears too.
inline bool may_be_alone(const wire::Announcement& announcement) {
  return 2 * std::popcount(announcement.heard) <= announcement.roster_size;
}

class Watchers {
 public:
  static constexpr size_t kMostWatchers = 1024;

  Watchers(const Setup& setup, ServingPort& port, const Stock& stock, const Requests& requests)
      : setup_(setup), port_(port), stock_(stock), requests_(requests) {}

  // It is validly signed. One that this client can see to be a lie is not passed on.
  void on_announcement(const wire::Announcement& announcement, ByteView signed_announcement,
                       bool late);
  void on_watch(wire::Channel& channel, const wire::Watch& watch, bool wants_ways, Instant now);
  void on_noted(const wire::Path& path, const wire::Noted& noted);
  Instant advance(Instant now);
  void review(Instant now);

  // Whether a watcher's last poll had this nonce. Nobody off its path can know that.
  bool has_polled(const wire::Path& path, uint64_t nonce) const;

  // An announcement that it passes on names this side block, or one built on it.
  bool tells_of_side_above(const ledger::Entry& entry) const;

  size_t size() const { return watchers_.size(); }
  // Those whose way to the relays is this port.
  std::vector<wire::Endpoint> dependents(Instant now) const;

 private:
  using Interest = wire::Watch::Interest;
  struct Watcher {
    wire::Channel channel;
    Interest interest = Interest::none;
    Instant expires;
    uint64_t nonce = 0;  // of its last poll
    bool wants_ways = false;
    std::vector<uint64_t> unnoted{};  // marks of what it has been told since
    Instant told = kLongAgo;          // of the latest of them
  };
  struct Word {
    wire::RelayId relay = 0;
    bool may_be_alone = false;
    Bytes announcement;
  };
  enum class Told : uint8_t { nothing, news, whole };
  // Holdings that are the latest word of some relays.
  struct Item {
    uint64_t relays = 0;
    uint64_t mark = 0;
    ledger::Hash tip;
    wire::BlockInfo info;
    ledger::Work work;
    // Of all who have said so. A watcher may not know one's key, or may have revoked it.
    std::vector<Word> words{};
    Told told = Told::nothing;
    std::vector<ledger::Hash> sides{};
    std::optional<wire::RelayId> first_told{};  // whose word went first
    bool seconded = false;                      // Another's has followed.
    bool came_late = false;
    bool superseded = false;  // when it became whole
    bool has_rest = false;    // Those who wait have yet to be told that it is whole.

    bool lets_wait(Interest interest) const {
      return interest == Interest::late || (superseded && interest == Interest::blocks);
    }
  };

  // Null if it wants nothing.
  Watcher* subscribe(const wire::Channel& channel, const wire::Watch& watch, Instant now);
  bool is_false(const wire::Holdings& holdings) const;
  bool misdescribes(const Item& item) const;
  // `lot` chooses among its signers.
  wire::Have have_of(const Item& item, uint64_t lot) const;
  void await_note(Watcher& watcher, const Item& item, Instant now) const;
  void tell(Watcher& watcher, const auto& message, Instant now);
  Instant follow_up(Instant now);
  static bool wants_news(Interest interest) {
    return interest >= Interest::news && interest != Interest::late;
  }
  static bool wants(Interest interest, const Item& item) {
    return item.told == Told::whole ? interest != Interest::none : wants_news(interest);
  }

  const Setup& setup_;
  ServingPort& port_;
  const Stock& stock_;
  const Requests& requests_;
  Places<Watcher> watchers_{kMostWatchers};
  std::vector<Item> items_;
  wire::Ways ways_;
  Instant late_wave_at_ = kNever;
  Instant followed_up_ = kLongAgo;
  std::map<wire::RelayId, std::pair<ledger::Work, uint64_t>> latest_;  // its work and seq
  std::map<wire::RelayId, transfer::Pacer> waves_;                     // of what each has signed
};

}  // namespace tessera::neighbours
