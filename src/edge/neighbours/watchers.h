// Tells the clients that watch a serving port what it has, as it gets it.
//
// It keeps each relay's latest announcement, and passes one on at once to those who want news, and
// to all once it can serve the whole of that
// announcement's tip. The table of watchers is bounded, and when it is full a network with more
// places yields to one with fewer. Polls are the guarantee, so nothing here needs to be reliable.
#pragma once

#include "neighbours/requests.h"

namespace tessera::neighbours {

class Watchers {
 public:
  static constexpr size_t kMostWatchers = 1024;

  Watchers(const Setup& setup, const Stock& stock, const Requests& requests)
      : setup_(setup), stock_(stock), requests_(requests) {}

  // It is validly signed.
  void on_announcement(const wire::Announcement& announcement, ByteView signed_announcement);
  void on_watch(wire::Channel& channel, const wire::Watch& watch, Instant now);
  Instant advance(Instant now);

  size_t size() const { return watchers_.size(); }

 private:
  using Interest = wire::Watch::Interest;
  struct Watcher {
    wire::Channel channel;
    Interest interest = Interest::none;
    Instant expires;
  };
  enum class Told : uint8_t { nothing, news, whole };
  // Holdings that are the latest word of some relays.
  struct Item {
    uint64_t relays = 0;
    uint64_t mark = 0;
    ledger::Hash tip;
    wire::BlockInfo info;
    ledger::Work work;
    Bytes announcement;
    Told told = Told::nothing;
  };

  void subscribe(const wire::Channel& channel, Interest interest, Instant now);
  wire::Have have_of(const Item& item) const;
  static bool wants(Interest interest, const Item& item) {
    return interest >= (item.told == Told::whole ? Interest::blocks : Interest::news);
  }

  const Setup& setup_;
  const Stock& stock_;
  const Requests& requests_;
  std::vector<Watcher> watchers_;
  std::vector<Item> items_;
  std::map<wire::RelayId, std::pair<ledger::Work, uint64_t>> latest_;  // its work and seq
  transfer::Pacer waves_{100};  // a second, whatever a relay signs
};

}  // namespace tessera::neighbours
