// Which of the relays' addresses the clients reach, and where each is lost.
//
// 1. Only a client that reaches some relay directly has a say. The others' own networks may be
//    down, and blame.h judges those. But where that leaves too few, a loss stands that they had
//    while they still reached another relay.
// 2. An address is lost in a prefix of clients if most of those that have tried it say so.
// 3. It is lost if that holds for a twentieth of all that have tried it, and for two at least.
// 4. Nothing is known of a relay that has not served for kSilence without a break, or has a front
//    that is lost or drains: its addresses may be silent for that.
//
// It keeps about 130 bytes for each client of the census.
#pragma once

#include "overview/census.h"
#include "overview/witnesses.h"
#include "wire/reach.h"

namespace tessera::overview {

class Paths {
 public:
  // An unchanged word is passed on to the peers this often.
  static constexpr Duration kRepeat = 2 * wire::kReportPeriod;

  struct Network {
    Prefix prefix;
    uint32_t clients = 0;  // that have lost the address
  };
  struct Address {
    wire::RelayId relay = 0;
    wire::Endpoint address{};
    Prefix prefix;
    uint32_t reached_by = 0;
    uint32_t lost_by = 0;
    std::optional<bool> is_lost;
    // These two only if it is.
    Instant since = kNever;
    std::vector<Network> networks;  // the largest first
  };

  Paths(const Census& census, const Witnesses& witnesses)
      : census_(census), witnesses_(witnesses) {}

  void set_roster(wire::RosterPtr roster);
  // The tag is the census's. Returns whether the peers should be told.
  bool on_reach(uint64_t tag, const wire::Reach& reach, Instant at);
  void advance(Instant now);
  // In the roster's order.
  std::vector<Address> addresses(Instant now) const;

 private:
  struct Word {
    wire::Reach reach;
    Instant told = kLongAgo;
    std::vector<std::pair<size_t, Instant>> losses;  // by address, and since when
  };
  struct Votes;

  std::vector<Address> tally(bool with_cut_off, Instant now) const;
  bool is_judged(wire::RelayId relay, Instant now) const;
  static void judge(Address& address, std::vector<Instant> losses, size_t voters);

  const Census& census_;
  const Witnesses& witnesses_;
  wire::RosterPtr roster_;
  uint16_t digest_ = 0;
  size_t count_ = 0;  // of addresses
  Instant swept_ = kLongAgo;
  boost::unordered_flat_map<uint64_t, Word> words_;  // by tag
};

}  // namespace tessera::overview
