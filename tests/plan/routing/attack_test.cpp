#include "routing/attack.h"

#include <gmock/gmock.h>

#include "routing/naive_bgp.h"
#include "routing/small_graphs.h"

namespace tessera::routing {
namespace {

using testing::ElementsAre;

class EveryAttack : public testing::TestWithParam<AttackKind> {};

TEST_P(EveryAttack, AgreesWithMessagePassingOnRandomGraphs) {
  std::map<Outcome, int> seen;
  for (uint64_t seed = 0; seed < 3000; ++seed) {
    std::mt19937_64 random(seed);
    const AsGraph graph = random_graph(random, 30);
    const auto pair = random_ases(graph, random, 2);
    const Attack attack{GetParam(), pair[0], pair[1]};
    Defences defences;
    if (seed % 2 == 1) defences.validating = random_ases(graph, random, random() % graph.size());
    if (seed % 3 == 1) defences.pinning = random_ases(graph, random, random() % graph.size());
    for (const Ties ties : {Ties::kToAttacker, Ties::kToVictim}) {
      const Forwarding fast(graph, attack, ties, defences);
      const NaiveBgp naive(graph, attack, ties, defences, random);
      for (AsId as = 0; as < graph.size(); ++as) {
        ASSERT_EQ(std::pair(fast.path(as), fast.outcome(as)), naive.send_from(as))
            << "seed " << seed;
      }
    }
    for (const Outcome outcome : outcomes(graph, attack, defences)) ++seen[outcome];
  }
  EXPECT_EQ(seen.size(), 4) << "the graphs must bring out every outcome";
}

INSTANTIATE_TEST_SUITE_P(Kinds, EveryAttack,
                         testing::Values(AttackKind::kSamePrefix, AttackKind::kMoreSpecific,
                                         AttackKind::kForgedOrigin, AttackKind::kRouteLeak,
                                         AttackKind::kOnPath));

TEST(UsualRoutes, CrossExactlyTheAsesThatCouldDropThePackets) {
  for (uint64_t seed = 0; seed < 500; ++seed) {
    std::mt19937_64 random(seed);
    const AsGraph graph = random_graph(random, 30);
    const auto ends = random_ases(graph, random, 2);
    const Defences defences{.pinning = random_ases(graph, random, 3)};
    std::vector<std::optional<size_t>> marks(graph.size());
    std::iota(marks.begin(), marks.end(), size_t{0});
    const auto crossed = UsualRoutes(graph, ends[0], defences).crossed(marks)[ends[1]];
    for (AsId as = 0; as < graph.size(); ++as) {
      if (as == ends[0] || as == ends[1]) continue;
      const Forwarding forwarding(graph, {AttackKind::kOnPath, ends[0], as}, Ties::kToAttacker,
                                  defences);
      ASSERT_EQ(forwarding.route(ends[1]).captured, std::ranges::binary_search(crossed, as))
          << seed;
    }
  }
}

// AS1 sells transit to the victim 10, the attacker 66 and AS2, which sells it to the client 20.
class SmallInternet : public testing::Test {
 protected:
  Outcome client_outcome(AttackKind kind, const std::vector<Asn>& validating = {}) const {
    return outcomes(graph_, {kind, graph_.at(10), graph_.at(66)},
                    {graph_.at(validating)})[graph_.at(20)];
  }
  AsGraph graph_ = graph_of({sells(1, 10), sells(1, 66), sells(1, 2), sells(2, 20)});
};

TEST_F(SmallInternet, EqualRoutesTie) {
  EXPECT_EQ(client_outcome(AttackKind::kSamePrefix), Outcome::kTie);
}

TEST_F(SmallInternet, AForgedOriginIsOneHopLonger) {
  EXPECT_EQ(client_outcome(AttackKind::kForgedOrigin), Outcome::kVictim);
}

TEST_F(SmallInternet, ValidatingDoesNotHelpBehindAHopThatDoesNot) {
  EXPECT_EQ(client_outcome(AttackKind::kMoreSpecific, {20, 2}), Outcome::kAttacker);
  EXPECT_EQ(client_outcome(AttackKind::kMoreSpecific, {1}), Outcome::kVictim);
}

TEST(RouteLeak, IsATieWhereItDependsOnWhichEqualPathIsLeaked) {
  const AsGraph graph = graph_of({sells(1, 3), sells(1, 4), sells(3, 66), sells(4, 66)});
  const auto all = outcomes(graph, {AttackKind::kRouteLeak, graph.at(1), graph.at(66)});
  EXPECT_EQ(all[graph.at(3)], Outcome::kTie);
  EXPECT_EQ(all[graph.at(4)], Outcome::kTie);
}

TEST(RouteLeak, OutranksAPeersRouteAndPassesValidation) {
  const AsGraph graph =
      graph_of({sells(1, 10), peers(1, 2), sells(1, 66), sells(2, 66), sells(2, 20)});
  const Forwarding forwarding(graph, {AttackKind::kRouteLeak, graph.at(10), graph.at(66)},
                              Ties::kToVictim, {.validating = {graph.at(2)}});
  EXPECT_THAT(graph.asns(forwarding.path(graph.at(20))), ElementsAre(20, 2, 66));
}

}  // namespace
}  // namespace tessera::routing
