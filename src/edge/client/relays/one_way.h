// The way from one local address to one relay through a neighbour, for when the relay is heard but
// not reached. wire/carried.h has the datagrams.
//
// 1. It is the outbox of that path. With a carrier, all that is sent on the path goes by it.
// 2. It has no timer. While it has no carrier, or anything is lost or overdue, each poll also goes
//    by the next of the client's neighbours. The quickest of those becomes the carrier, so one that
//    passes polls and nothing else is soon left.
// 3. Each poll also goes straight to the relay, and an answer to that ends the carrying. But the
//    straight path may take polls and no blocks, so while an upload stands still, a carrier wins
//    two polls in three.
// 4. Nothing is tried without the relay's voucher.
// 5. A carrier's usual next hop may lead nowhere, or take polls and no blocks. So while polls go
//    unanswered or an upload stands still, one more goes with a sidestep (see wire/carried.h).
// 6. Most neighbours are cut off too, and would pass everything on again. So on a path that the
//    client relies on, each *races* the carrier once, and takes over if it is the quicker.
// 7. A single pair of a relay and a neighbour may be all that works, and only from some moment on.
//    So a client with no route *sweeps*: it tries every pair within kPeriodsPerSweep.
#pragma once

#include <functional>

#include "wire/carried.h"

namespace tessera::client {

// Sends to a relay by way of `carrier`, or straight if there is none.
struct Detour final : wire::Outbox {
  Detour(wire::Outbox& its_next, wire::RelayId its_relay) : next(its_next), relay(its_relay) {}

  // What is too long to be carried is dropped.
  void send_train(const wire::Path& path, ByteView train, size_t stride) override;
  Instant takes_request_at() const override { return next.takes_request_at(); }

  wire::Outbox& next;
  wire::RelayId relay;
  std::optional<wire::Path> carrier;
  uint8_t sidestep = 0;
  uint64_t voucher = 0;
};

class OneWay {
 public:
  enum class Trouble : uint8_t {
    none,
    overdue,
    stalled,  // A block is not getting out.
  };

  enum class Need : uint8_t {
    none,
    missed,  // The last poll was not answered, and no other relay covers this one.
    sweep,   // And the client has no route at all.
  };

  // How many of its neighbours a sweep tries with a poll, so long after the one before.
  static size_t swept_in(Duration gap, size_t neighbours);

  // `draw` is random, so that a client tries other neighbours first for each relay.
  OneWay(wire::Outbox& outbox, wire::RelayId relay, uint64_t voucher, uint64_t draw);

  wire::Outbox& outbox() { return detour_; }
  const std::optional<wire::Path>& carrier() const { return detour_.carrier; }
  uint64_t voucher() const { return detour_.voucher; }
  // Whether the voucher may not be for the session and the address that are in use. It is void
  // once the relay has given up the key of that time, which a renewed ticket foretells.
  bool needs_voucher(const wire::Session& session) const {
    return vouched_.id != session.credential.id || vouched_.epoch != session.credential.epoch;
  }
  void on_voucher(uint64_t voucher, const wire::Credential& sealed_in);
  void doubt_voucher() { vouched_ = {}; }

  // The neighbours that can be tried. True if that begins a search, which should not wait.
  bool set_candidates(std::vector<wire::Path> candidates, Trouble trouble, bool relied_on);
  // Sends a poll by the carrier and by the next candidates, each with a nonce from before `now`.
  void poll(wire::Channel& channel, Need need,
            const std::function<wire::Poll(Instant)>& poll_made_at, Instant now);
  // Some of those polls did not leave, so the quickest carrier may have had no race.
  void race_again() { races_left_ = candidates_.size(); }
  Instant polled() const { return polled_; }
  // When the poll that goes straight, just before those, is to seem made. The latest stamp wins.
  Instant straight_stamp(Instant now) const;
  // The latest poll to be answered had this nonce.
  void on_answer(uint64_t nonce);
  bool has_carried(uint64_t nonce) const {
    return std::ranges::count(tries_, nonce, &Try::nonce) > 0;
  }
  // Ends the carrying. False if there was none.
  bool leave() { return std::exchange(detour_.carrier, std::nullopt).has_value(); }

 private:
  enum class Favourite : uint8_t { straight, carrier, sidestep };
  struct Lead {
    wire::Path carrier;
    uint8_t sidestep = 0;

    bool operator==(const Lead&) const = default;
  };
  struct Try {
    uint64_t nonce = 0;
    Lead lead;
    Instant sent;
    bool decides = false;  // No later answer to that moment's polls changes the carrier.
  };

  std::vector<Lead> next_leads(bool missed, size_t on_miss, bool races);

  Detour detour_;
  wire::Credential vouched_{};
  std::vector<wire::Path> candidates_;
  uint64_t turn_;
  uint64_t sidestep_turn_;
  size_t races_left_ = 0;
  bool relied_on_ = false;
  bool search_begins_ = false;
  bool doubted_ = false;
  bool stalled_ = false;
  Favourite favourite_ = Favourite::straight;  // of the next poll
  Instant polled_ = kLongAgo;
  Instant chosen_by_ = kLongAgo;  // the polls of that moment
  std::vector<Try> tries_;
};

}  // namespace tessera::client
