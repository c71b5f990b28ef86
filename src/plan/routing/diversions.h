// Whose packets each of a sample of attackers gets, between any two networks of a rehearsal.
#pragma once

#include <boost/dynamic_bitset.hpp>

#include "routing/attack.h"
#include "routing/world.h"

namespace tessera::routing {

// An AS that holds relays or clients. They are numbered densely, and relay i's host is number i.
using Network = uint32_t;
using Networks = boost::dynamic_bitset<>;
// A bit for each relay.
using Relays = uint64_t;

// The addresses that routing cannot tell apart: one network, and one kind of attack on their
// prefix. Those that are left alone have kOnPath.
struct Site {
  Network network = 0;
  AttackKind attack = AttackKind::kOnPath;
  auto operator<=>(const Site&) const = default;
};

// What all attackers share. It holds a bit for each attacker and pair of networks: 32 MB for 1,150.
class Diversions {
 public:
  // Throws InputError if no AS is left to attack, or if clients are in over 8,000.
  explicit Diversions(const World& world);

  size_t attackers() const { return attackers_.size(); }
  size_t networks() const { return networks_.size(); }
  Network network_of(uint32_t prefix) const { return network_of_[prefix]; }
  Relays all_relays() const { return ~Relays{0} >> (kMostRelays - world_.hosts.size()); }

 private:
  friend class Attacker;

  void trace_usual_routes();

  const World& world_;
  std::vector<Asn> attackers_;
  AsGraph graph_;  // Only the part that these paths can cross.
  Defences defences_;
  std::vector<AsId> networks_;
  std::vector<Network> network_of_;
  std::vector<Relays> pinned_hosts_;            // By network: those that it is, or is pinned by.
  std::vector<std::vector<Networks>> on_path_;  // By attacker, then receiver: the senders.
};

// One of the sample. It works out each hijack when first asked, so it is for one thread.
class Attacker {
 public:
  Attacker(const Diversions& diversions, size_t index);

  Asn asn() const { return diversions_.graph_.asn(as_); }
  // The networks whose packets to this site it gets. To or from its own AS, that is all.
  const Networks& takes(Site to);
  // Whether that answer is at hand.
  bool knows(Site site) const;

  // The relays that it keeps `from` from sending to, if it announces the prefixes of `hijacked`.
  Relays takes_to_relays(Network from, Relays hijacked) const;
  Relays takes_from_relays(Site to);
  // The relays that work both ways for a site, and those that do whatever is announced of it.
  Relays working(Site site, Relays hijacked);
  Relays always_working(Network network, Relays hijacked) const;

  // The relays whose packets reach the network whatever is announced of it.
  Relays always_heard(Network network) const { return diversions_.pinned_hosts_[network]; }

  // The way of the packets, until they arrive or are taken.
  std::vector<Asn> path(Network from, Site to) const;
  // Whether a more-specific of the network's prefix would draw most ASes, were nothing pinned.
  bool draws_most_from(Network network) const;

 private:
  struct Taken {
    Networks senders;
    Relays relays = 0;
  };

  static size_t slot(Site site);
  const Taken& taken(Site to);
  Forwarding forwarding(Site to) const;

  const Diversions& diversions_;
  size_t index_;
  AsId as_;
  std::vector<std::optional<Taken>> taken_;
  // By sender: the relays that it takes, with their prefixes left alone and announced.
  std::vector<Relays> to_usual_relays_;
  std::vector<Relays> to_hijacked_relays_;
};

}  // namespace tessera::routing
