// One hijack order carried out in a rehearsal's world: what is announced, and what each possible
// attacker would get by it.
#pragma once

#include <map>

#include "routing/attack.h"
#include "routing/world.h"

namespace tessera::routing {

// The addresses that routing cannot tell apart: one AS, and one kind of attack on their prefix.
struct Site {
  AsId as = 0;
  AttackKind attack = AttackKind::kOnPath;
  auto operator<=>(const Site&) const = default;
};

// What one attacker gets.
struct Captures {
  // By site, then relay.
  std::vector<bool> to_relay;
  std::vector<bool> to_client;
  std::vector<bool> mesh;      // By sending relay, then receiving relay.
  std::vector<bool> has_path;  // By site: some relay works in both directions.
};

class Campaign {
 public:
  Campaign(const World& world, const HijackOrder& order);

  // The sampled AS that cuts off most hash power, and among equals most clients.
  AsId worst_attacker() const;
  Captures captures(AsId attacker) const;
  HijackReport report(AsId attacker, const Captures& captures) const;

  // By address.
  std::span<const uint32_t> sites_of(size_t client) const {
    return groups_[group_of_[client]].sites;
  }

 private:
  // Clients whose addresses are at the same sites, and so share their fate.
  struct Group {
    std::vector<uint32_t> sites;
    uint32_t clients = 0;
    double mining_share = 0;
  };

  void choose_prefixes(const HijackOrder& order);
  void group_clients();
  void trace_usual_replies();

  AttackKind attack_on_relay(size_t relay) const;
  Forwarding forwarding(AttackKind kind, AsId victim, AsId attacker) const;
  static bool is_cut_off(const Group& group, const Captures& captures);
  CutOffClient explain(const Group& group, AsId attacker, const Captures& captures) const;
  std::vector<HijackedPrefix> announced() const;
  double mining_cut_off_without_relays(AsId attacker) const;

  const World& world_;
  std::vector<Asn> sample_;
  AsGraph graph_;  // Only the part that these paths can cross.
  std::vector<AsId> hosts_;
  Defences defences_;
  size_t relays_hijacked_ = 0;
  std::vector<uint32_t> prefixes_hijacked_;
  std::vector<AttackKind> attack_on_prefix_;
  std::vector<Site> sites_;
  std::vector<Group> groups_;
  std::vector<uint32_t> group_of_;
  // By site, then relay: the ASes that replies cross, where the site's prefix is left alone.
  std::vector<std::vector<AsId>> crossed_;
};

}  // namespace tessera::routing
