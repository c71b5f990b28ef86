// The bulk computations against one Forwarding for each attack.
#include "routing/score.h"

#include <gmock/gmock.h>

#include <set>

#include "routing/advice.h"
#include "routing/small_graphs.h"

namespace tessera::routing {
namespace {

bool arrives(const AsGraph& graph, AsId from, AsId to, AsId attacker, Ties ties,
             AttackKind kind = AttackKind::kSamePrefix, const Defences& defences = {}) {
  return attacker != to &&
         Forwarding(graph, {kind, to, attacker}, ties, defences).outcome(from) == Outcome::kVictim;
}

bool splits(const AsGraph& graph, const Placement& hosts, AsId attacker, Ties ties) {
  std::set<AsId> joined{hosts[0]};
  for (size_t round = 0; round < hosts.size(); ++round) {
    for (const AsId a : std::set(joined)) {
      for (const AsId b : hosts) {
        if (arrives(graph, a, b, attacker, ties) && arrives(graph, b, a, attacker, ties))
          joined.insert(b);
      }
    }
  }
  return joined.size() < hosts.size();
}

Score slow_score(const AsGraph& graph, const Demand& demand, const Placement& hosts, Ties ties) {
  Score sum{.attackers = static_cast<uint32_t>(graph.size() - hosts.size())};
  for (AsId attacker = 0; attacker < graph.size(); ++attacker) {
    if (std::ranges::count(hosts, attacker) > 0) continue;
    double cut = 0;
    for (size_t i = 0; i < demand.ases.size(); ++i) {
      const AsId client = demand.ases[i];
      const auto out = [&](AsId host) { return arrives(graph, client, host, attacker, ties); };
      const auto both = [&](AsId host) {
        return out(host) && arrives(graph, host, client, attacker, ties);
      };
      if (!std::ranges::any_of(hosts, out)) cut += demand.shares[i];
      if (std::ranges::any_of(hosts, both)) sum.two_way += demand.shares[i] / sum.attackers;
    }
    sum.one_way += (1 - cut) / sum.attackers;
    sum.heavy_attackers += cut >= kHeavyCut ? 1 : 0;
    sum.splitters += splits(graph, hosts, attacker, ties) ? 1 : 0;
  }
  return sum;
}

TEST(Score, AgreesWithOneAttackAtATime) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const AsGraph graph = random_graph(random, 150);
    std::map<AsId, double> weights;
    for (const AsId as : random_ases(graph, random, 4)) {
      weights[as] = std::uniform_real_distribution(0.1, 1.0)(random);
    }
    const Demand demand(weights);
    const std::vector placements{random_ases(graph, random, 3), random_ases(graph, random, 1)};
    const Ties ties = seed % 2 == 0 ? Ties::kToAttacker : Ties::kToVictim;
    const std::vector<Score> scores = score(graph, demand, placements, ties);
    for (size_t i = 0; i < placements.size(); ++i) {
      const Score expected = slow_score(graph, demand, placements[i], ties);
      ASSERT_NEAR(scores[i].one_way, expected.one_way, 1e-9);
      ASSERT_NEAR(scores[i].two_way, expected.two_way, 1e-9);
      ASSERT_EQ(scores[i].heavy_attackers, expected.heavy_attackers);
      ASSERT_EQ(scores[i].splitters, expected.splitters);
    }
  }
}

TEST(Score, KeepsRoutesOfMoreHopsThanAKeyCounts) {
  std::vector<Link> links;
  for (Asn as = 1; as < 200; ++as) links.push_back(sells(as, as + 1));
  links.push_back(sells(1, 1000));
  const AsGraph graph = graph_of(links);
  const Sweep sweep(graph, std::array{graph.at(2)}, std::array{graph.at(200)}, Ties::kToAttacker);
  Sweep::Batch batch(sweep, std::array{graph.at(1000), graph.at(100)});
  batch.attack(0);
  EXPECT_EQ(batch.kept(0), 0b01);
}

// Relays 10, 11 and 12 peer. AS1 and AS2 are transit networks, and AS66 buys from both.
class Advising : public testing::Test {
 protected:
  Advice advice_for(Asn as, bool own_network, double tolerance = 0) const {
    return advise(graph_, hosts_, std::array{PoolSite{graph_.at(as), own_network}}, {tolerance})[0];
  }
  AsGraph graph_ = graph_of({peers(1, 2), peers(10, 11), peers(10, 12), peers(11, 12), sells(1, 10),
                             sells(1, 11), sells(1, 12), sells(1, 20), sells(1, 21), peers(21, 10),
                             peers(21, 11), sells(1, 22), peers(22, 12), sells(1, 66), sells(2, 66),
                             sells(2, 30), sells(2, 31), sells(2, 32)});
  Placement hosts_ = graph_.at(std::vector<Asn>{10, 11, 12});
};

TEST_F(Advising, APoolInAHostOrPeeredWithTwoIsProtected) {
  EXPECT_EQ(advice_for(10, false).remedy, Remedy::kNone);
  EXPECT_EQ(advice_for(21, true).remedy, Remedy::kNone);
}

TEST_F(Advising, AServingNodeInASlash24IsAdvisedWhereItLeavesLittleEnough) {
  const auto advice_in_30 = [&](bool has_slash_24, double tolerance, bool may_rent) {
    const PoolSite site{.as = graph_.at(30), .longest_prefix_for_server = has_slash_24};
    const AdviceRules rules{tolerance, may_rent, graph_.at(std::vector<Asn>{31, 32, 20})};
    return advise(graph_, hosts_, std::array{site}, rules)[0];
  };
  // Of nine attackers, AS30 and its provider defeat it. So do the provider's other three customers,
  // whose route ties there. AS1 and its customers, a peering away, do not.
  const Advice advice = advice_in_30(true, 0.6, true);
  EXPECT_EQ(advice.exposure, 1);
  EXPECT_DOUBLE_EQ(advice.exposure_with_server, 5.0 / 9);
  EXPECT_EQ(advice.remedy, Remedy::kServingNode);
  EXPECT_EQ(advice_in_30(true, 0.5, true).remedy, Remedy::kSecondAddress);
  EXPECT_EQ(advice_in_30(false, 0.6, true).remedy, Remedy::kSecondAddress);
  EXPECT_EQ(advice_in_30(false, 0, false).remedy, Remedy::kHiddenAddress);
}

TEST_F(Advising, AHiddenAddressSuitsANetworkWithNodesThatNeighboursTwoHosts) {
  const std::vector<Cover> found =
      covers(graph_, hosts_, {{10, false, 4}, {21, false, 1}, {22, false, 2}, {30, false, 3}});
  ASSERT_EQ(found.size(), 1);
  EXPECT_EQ(graph_.asn(found[0].as), 21);
  EXPECT_EQ(found[0].hosts, 2);
  EXPECT_DOUBLE_EQ(found[0].node_share, 0.1);
}

TEST_F(Advising, ATenantIsExposedToItsOwnHost) {
  EXPECT_DOUBLE_EQ(advice_for(21, false).exposure, 1.0 / 9);
}

TEST_F(Advising, OnePeeringLeavesNoSpareRelay) {
  const Advice advice = advice_for(22, true);
  EXPECT_EQ(advice.remedy, Remedy::kPeering);
  EXPECT_THAT(advice.relays, testing::ElementsAre(2, 0));
}

TEST_F(Advising, ATenantCannotPeerAndTakesASecondAddress) {
  const Advice advice = advice_for(20, false);
  EXPECT_EQ(advice.exposure, 1);
  EXPECT_EQ(advice.remedy, Remedy::kSecondAddress);
  EXPECT_EQ(advice.relays.size(), 1);
}

TEST_F(Advising, AnOwnPrefixDoesIfSomeAttackersAreTolerated) {
  // AS1 and its other customers 21, 22 and 66 still win or tie; AS2 and its own three do not.
  EXPECT_DOUBLE_EQ(advice_for(20, true).exposure_with_own_prefix, 0.5);
  EXPECT_EQ(advice_for(20, true, 0.5).remedy, Remedy::kOwnPrefix);
  EXPECT_EQ(advice_for(20, true, 0.4).remedy, Remedy::kPeering);
}

}  // namespace
}  // namespace tessera::routing
