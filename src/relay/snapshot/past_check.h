// Finds out from its peers whether a relay with empty disks is new, or has lost what it held.
//
// Each peer keeps the relay's highest announcement. One may have lost its own disk, so the others
// get a moment after the first answer, and the one that gives the snapshot must have testified. It
// does no I/O and reads no clock.
#pragma once

#include <set>

#include "base/time.h"
#include "wire/messages.h"

namespace tessera::snapshot {

class PastCheck {
 public:
  explicit PastCheck(uint64_t nonce) : nonce_(nonce) {}

  // What to send to every peer now, if anything.
  std::optional<wire::Inquiry> question(Instant now) {
    if (now < ask_at_) return std::nullopt;
    ask_at_ = now + kAskPeriod;
    return wire::Inquiry{nonce_};
  }
  // The answer of a relay that is itself still starting. It has not looked at what it has
  // witnessed, so the nonce is turned over, and a resync does not count it.
  static wire::Testimony abstention(const wire::Inquiry& inquiry) {
    return {.nonce = ~inquiry.nonce};
  }
  // Returns the work that it shows the relay to have held, whichever question it answers.
  ledger::Work receive(wire::RelayId peer, const wire::Testimony& testimony, Instant now) {
    one_advertises_ |= testimony.nonce == nonce_ && testimony.advertising;
    if (testimony.nonce == nonce_) testified_.insert(peer);
    if (testimony.nonce == nonce_ || testimony.nonce == ~nonce_) {
      answered_.insert(peer);
      gives_up_at_ = std::min(gives_up_at_, now + kPatience);
    }
    const auto announcement = wire::peek<wire::Announcement>(testimony.announcement);
    return announcement ? announcement->holdings.work : ledger::Work{};
  }
  bool has_testified(wire::RelayId peer) const { return testified_.contains(peer); }
  // Whether only relays that do not advertise have answered, and others are still to.
  bool awaits_a_holder(size_t peers) const { return !one_advertises_ && answered_.size() < peers; }
  bool has_ended(size_t peers, Instant now) const {
    return answered_.size() >= peers || now >= gives_up_at_;
  }

 private:
  static constexpr Duration kAskPeriod = 200ms;
  static constexpr Duration kPatience = 2s;

  uint64_t nonce_;
  Instant ask_at_ = kLongAgo;
  Instant gives_up_at_ = kNever;
  bool one_advertises_ = false;
  std::set<wire::RelayId> answered_;
  std::set<wire::RelayId> testified_;
};

}  // namespace tessera::snapshot
