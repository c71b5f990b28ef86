// Which of the relays' addresses the clients reach, and where each is lost.
//
// 1. Only a client that reaches some relay directly has a say. The others' own networks may be
//    down, and blame.h judges those. But where that leaves too few, a loss stands that they had
//    while they still reached another relay.
// 2. An address is lost in a prefix of clients if most of those that have tried it say so.
// 3. It is lost if that holds for a twentieth of all that have tried it, and for two at least.
// 4. Nothing is known of a relay that has not served for kSilence without a break, or has drained a
//    front within kLinger.
// 5. Nobody says which addresses a front has. While one is lost, and for kLinger more, only those
//    count that clients have reached without it.
// 6. A client with an earlier roster has a say on the addresses that are still listed, if this
// relay
//    has had that roster since its start.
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
  // A client probes a lost address every 10 s, one in 2 s, and then has to report.
  static constexpr Duration kLinger = 28s;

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
  bool on_reach(uint64_t tag, const wire::Reach& told, Instant at);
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
  struct Listing {
    uint16_t digest = 0;
    std::vector<std::pair<wire::RelayId, wire::Endpoint>> addresses;
    std::vector<size_t> places;  // Where it has each of the present ones, or SIZE_MAX.
  };

  std::vector<Address> tally(bool with_cut_off, Instant now) const;
  const Listing& listing() const { return listings_.back(); }
  std::optional<wire::Reach> under_present_roster(const wire::Reach& reach) const;
  void find_spared(Instant now);
  bool is_judged(size_t address, Instant now) const;
  static void judge(Address& address, std::vector<Instant> losses, size_t voters);

  const Census& census_;
  const Witnesses& witnesses_;
  wire::RosterPtr roster_;
  std::deque<Listing> listings_;  // the present one last
  // Of each address, the Witnesses::Relay::lost_front after which it was reached.
  std::vector<Instant> spared_;
  Instant swept_ = kLongAgo;
  boost::unordered_flat_map<uint64_t, Word> words_;  // by tag
};

}  // namespace tessera::overview
