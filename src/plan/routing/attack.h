// Where packets for one prefix go while one AS attacks it.
//
// Routes follow Gao-Rexford policy. An AS prefers its own route, then a customer's, a peer's, a
// provider's, then the shortest. It exports only that route: to everyone if it is its own or a
// customer's, and otherwise to customers. It rejects a path that names itself. Packets follow the
// longest prefix that each hop knows. What real routers compare next is not public, so the caller
// says who wins ties; ties that remain go to the lowest AS number.
#pragma once

#include <vector>

#include "routing/as_graph.h"

namespace tessera::routing {

enum class AttackKind {
  kSamePrefix,    // The attacker claims the prefix.
  kMoreSpecific,  // It claims a part of it. The victim filters that; others prefer it.
  kForgedOrigin,  // It claims to be the victim's neighbour.
  kRouteLeak,     // It exports its real route to every neighbour.
  kOnPath,        // It announces nothing false, and takes what crosses it anyway.
};

enum class Ties { kToAttacker, kToVictim };

struct Attack {
  AttackKind kind = AttackKind::kSamePrefix;
  AsId victim = 0;
  AsId attacker = 0;  // Not the victim.
};

struct Defences {
  // These drop routes with a wrong origin. The victim has a ROA that allows no more-specifics.
  std::vector<AsId> validating;
  // Those of these that are the victim's neighbours take its addresses from it alone.
  std::vector<AsId> pinning;
};

// Where an AS learned its route, best first.
enum class Source : uint8_t { kOwn, kCustomer, kPeer, kProvider, kNone };

struct Route {
  AsId next_hop = 0;
  uint32_t length = 0;
  Source source = Source::kNone;
  bool forged = false;    // It stems from the attacker's announcement.
  bool captured = false;  // Packets that follow it end up at the attacker.

  bool exists() const { return source != Source::kNone; }
};

enum class Outcome { kVictim, kAttacker, kTie, kNone };

// Every AS's forwarding towards the attacked addresses, with ties broken one way.
class Forwarding {
 public:
  // A leak begins once routes have settled. `leaked` is the path behind the attacker, which must be
  // one of its equally good ones. By default it is the one through the lowest AS numbers.
  Forwarding(const AsGraph& graph, const Attack& attack, Ties ties, const Defences& defences = {},
             std::vector<AsId> leaked = {});

  // The route with the longest prefix.
  const Route& route(AsId as) const {
    return !specific_.empty() && specific_[as].exists() ? specific_[as] : covering_[as];
  }
  Outcome outcome(AsId as) const;
  // The ASes that packets visit, from `as` to the victim or the attacker. Empty without a route.
  std::vector<AsId> path(AsId as) const;

 private:
  AsId attacker_;
  std::vector<Route> covering_;
  std::vector<Route> specific_;
};

// For each AS: its outcome if both ways of breaking ties agree, for every path that a leaker might
// hold, and otherwise kTie. Throws InputError if there are over 10,000 such paths.
std::vector<Outcome> outcomes(const AsGraph& graph, const Attack& attack,
                              const Defences& defences = {});

// The routes to one AS while nobody attacks.
class UsualRoutes {
 public:
  UsualRoutes(const AsGraph& graph, AsId origin, const Defences& defences = {});
  // For each AS: the marks on any of its equally good paths, both ends included, in ascending
  // order. `marks` is by AS.
  std::vector<std::vector<size_t>> crossed(std::span<const std::optional<size_t>> marks) const;
  // The equally good paths from `as`, without it. With no route, the only one is empty.
  std::vector<std::vector<AsId>> paths_from(AsId as) const;

 private:
  std::vector<AsId> next_hops(AsId as) const;

  const AsGraph& graph_;
  std::vector<Route> routes_;
};

}  // namespace tessera::routing
