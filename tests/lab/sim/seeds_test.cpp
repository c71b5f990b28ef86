#include <gmock/gmock.h>

#include <sstream>

#include "sim/draw.h"
#include "sim/only_late.h"
#include "support/known_bug.h"
#include "support/paths.h"

namespace tessera::sim {
namespace {

constexpr uint64_t kBatches = 20;
#ifdef TESSERA_SANITIZED
constexpr uint64_t kSeedsPerBatch = 10;
#else
constexpr uint64_t kSeedsPerBatch = 100;
#endif

void expect_promises_to_pools(uint64_t seed) {
  for (const Violation& violation : run_seed(seed, {}, Family::pools).violations)
    ADD_FAILURE() << violation << "\nTo see why: tessera-sim --pools --packets --seed " << seed;
}

class Seeds : public testing::TestWithParam<uint64_t> {};

TEST_P(Seeds, KeepEveryPromise) {
  const uint64_t first = GetParam() * kSeedsPerBatch;
  for (uint64_t seed = first; seed < first + kSeedsPerBatch; ++seed) {
    for (const Violation& violation : run_seed(seed).violations) {
      ADD_FAILURE() << violation << "\nTo see why: tessera-sim --packets --seed " << seed;
    }
  }
}

TEST_P(Seeds, KeepEveryPromiseAlongChains) {
  constexpr uint64_t kCount = kSeedsPerBatch / 4;
  for (uint64_t seed = GetParam() * kCount; seed < (GetParam() + 1) * kCount; ++seed) {
    for (const Violation& violation : run_seed(seed, {}, Family::neighbours).violations) {
      ADD_FAILURE() << violation << "\nTo see why: tessera-sim --neighbours --packets --seed "
                    << seed;
    }
  }
}

TEST_P(Seeds, KeepEveryPromiseToPoolsWithHiddenAddresses) {
  constexpr uint64_t kCount = (kSeedsPerBatch + 9) / 10;
  for (uint64_t seed = GetParam() * kCount; seed < (GetParam() + 1) * kCount; ++seed) {
    expect_promises_to_pools(seed);
  }
}

TEST_P(Seeds, KeepEveryPromiseBesideRoguesThatAbuseAttestations) {
  constexpr uint64_t kCount = kSeedsPerBatch / 10;
  for (uint64_t seed = GetParam() * kCount; seed < (GetParam() + 1) * kCount; ++seed) {
    for (const Violation& violation : run_seed(seed, {}, Family::rogues).violations) {
      ADD_FAILURE() << violation << "\nTo see why: tessera-sim --rogues --packets --seed " << seed;
    }
  }
}
INSTANTIATE_TEST_SUITE_P(Fixed, Seeds, testing::Range<uint64_t>(0, kBatches));

TEST(Sweep, ShowsAWrongAnswerThatFollowsMissedDeadlines) {
  using testing::Field;
  const std::vector<Violation> in_order{{"P2", 1s, "first", 1, Severity::late},
                                        {"P2", 2s, "second", 1, Severity::late},
                                        {"P6", 3s, "wrong", 1, Severity::wrong_answer}};
  EXPECT_THAT(
      first_of_each_severity(in_order),
      testing::ElementsAre(Field(&Violation::what, "wrong"), Field(&Violation::what, "first")));
}

// In turn: a false description and a lost second opinion (two); an overrun uplink; a new port and
// three lost polls; a nearest relay that became isolated; two stray answers around a cut; the only
// source blamed for tampering; a confirmation left to the regular polls; replayed cookies; delayed
// heartbeats among new ones; a block written just before a crash (three); a dead peer's tip; a long
// rest after a stall; five lost polls; a turn that went round; a new port during an upload; a
// rotten block under a peer's tip; a liar with too short a chain; replayed requests; a witness by
// replay; a peer that starts on a harmed disk at the same instant; several false sizes; a refused
// second request; two pushes measured as one; futile requests that kept out others (two); damage
// that a start found; a short pause during a resync; a page of headers with a false height (two);
// a pool's replayed requests for headers; a notice that ended an isolation during a cut; a garbled
// header that had its work.
TEST(Seed, ThatOnceFailedKeepsEveryPromise) {
  for (const uint64_t seed :
       {2011095,  2090787,  3064497,  4009508,  4026663,  4035955,  5006529,  5008480,  8008640,
        8160729,  4012084,  6025862,  8161289,  9029912,  9098070,  10026856, 10088736, 20099450,
        23011757, 23038374, 23083331, 23101230, 24009376, 27014527, 27021787, 31046158, 31132812,
        31295368, 28059573, 42041937, 42019584, 42073541, 44009140, 48001129, 73000897, 82003977}) {
    for (const Violation& violation : run_seed(seed).violations) ADD_FAILURE() << violation;
  }
}

// In turn: a race's loser that later holdings did not name; one asked of a neighbour in a session
// that had ended; a parent that neighbours were asked for too rarely; offers with one nonce;
// receipts that went round a loop; receipts behind a restarted server; a block that waited for a
// neighbour that was given up; a holder that had told nothing; false digests that a server passed
// on; replayed requests on the mesh, and at a serving port; a witness whose poll was dropped; an
// upload asked for from an address that was taken; a dead session on a path that had been slow; two
// near peers that sent no bytes; a half of the roster that was never heard at once; a tip told
// before its parents were listed (two); a block that was carried though it had come down (two); a
// search that began late; one in sessions that had ended (two); receipts asked of two dead relays;
// a neighbour blamed for a tampered relay path; a next hop that was sought late; a lost block that
// only servers' stocks held; several blocks through one neighbour; a server's tip whose successor
// never came; receipts that went only to a rogue (two); a replay to a peer that had answered;
// probes past a false size; freshness in the turn of the last block; an offer at every wake-up; two
// servers that carried for each other (two); old blocks denied during a resync; receipts for 106
// blocks at once.
TEST(Seed, ThatOnceFailedKeepsEveryPromiseAlongChains) {
  for (const uint64_t seed :
       {912,      1035,     102011,   41031441, 41099033, 41022651, 41077139, 41026819,
        41055469, 41093724, 41033479, 41086046, 41005271, 41083957, 41004120, 45036318,
        45078236, 45012807, 741033,   45050751, 45046865, 45024603, 45047790, 45062621,
        45086950, 45013003, 45090615, 741310,   46001223, 45036390, 45043374, 49005504,
        72201248, 72001133, 72400750, 72000695, 72500570, 72300397, 72200997, 82003977}) {
    for (const Violation& violation : run_seed(seed, {}, Family::neighbours).violations)
      ADD_FAILURE() << violation;
  }
}

// The tip passed over a gap, while an address with a lower tip was fresh.
TEST(Seed, ThatOnceFailedKeepsEveryPromiseWithHiddenAddresses) {
  for (const uint64_t seed : {150010486, 150012267, 130019903, 270109449, 270110165, 270117189,
                              270126999, 500375, 771300042}) {
    expect_promises_to_pools(seed);
  }
}

void expect_bursts_within(const NeededDepths& depths, const SendBounds& bounds, double times) {
  for (size_t sender = 0; sender < bounds.size(); ++sender) {
    const SendBound bound = bounds.at(sender);
    const auto rate = std::ranges::find(kProbedRates, bound.per_s) - kProbedRates.begin();
    EXPECT_LE(depths.by_sender.at(sender).at(rate), times * bound.depth) << kSenderNames.at(sender);
  }
}

// Any change of timing makes these other runs. Once they pass, they join those that once failed.
void expect_known_bug(std::string_view bug, Family family, std::initializer_list<uint64_t> seeds) {
  std::vector<Violation> violations;
  NeededDepths depths;
  for (const uint64_t seed : seeds) {
    const Outcome outcome = run_seed(seed, {}, family);
    std::ranges::copy(outcome.violations, std::back_inserter(violations));
    depths.merge(outcome.depths);
  }
  known_bug(
      bug, [&] { EXPECT_THAT(violations, testing::IsEmpty()); },
      [&] {
        std::erase_if(violations, [](const Violation& each) {
          return each.severity == Severity::too_many_sends;
        });
        expect_only_late(violations, 24);  // A silent relay counts four times a second.
        expect_bursts_within(depths, kLooseSendBounds, 2);
      });
}

TEST(Seed, AClientIsFreshAgainAfterARelayHasLostTheOnlyCopyOfItsTip) {
  for (const uint64_t seed : {910201888, 910001484})
    EXPECT_THAT(run_seed(seed, {}, Family::relays).violations, testing::IsEmpty());
  EXPECT_THAT(run_seed(1011201632, {}, Family::rogues).violations, testing::IsEmpty());
}

TEST(Seed, ReplayedListsOfARestartedRelayDrawNoStormOfPages) {
  EXPECT_THAT(run_seed(380002043).violations, testing::IsEmpty());
}

TEST(Seed, ReplaysDrawNoStormOfUploadsFromAPool) {
  for (const uint64_t seed : {880000800, 310017395}) expect_promises_to_pools(seed);
}

TEST(Seed, ThatOnceFailedDeliversABlockBesideFalseSizesUnderHeavyLoss) {
  EXPECT_THAT(run_seed(530012316, {}, Family::rogues).violations, testing::IsEmpty());
}

TEST(Seed, ThatOnceFailedDeliversAForkWhoseNewsWasOvertaken) {
  EXPECT_THAT(run_seed(381214179, {}, Family::neighbours).violations, testing::IsEmpty());
}

TEST(Seed, ThatOnceLostABlockAmongCarriersDeliversIt) {
  for (const Violation& violation : run_seed(270119492, {}, Family::pools).violations)
    ADD_FAILURE() << violation;
}

// A lying relay had listed the header, and none had signed for it.
TEST(Seed, ThatOnceHadAServerListAMadeUpHeaderGivesNoWrongAnswer) {
  for (const uint64_t seed : {340014519, 340015955}) {
    for (const Violation& violation : run_seed(seed, {}, Family::neighbours).violations)
      EXPECT_NE(violation.severity, Severity::wrong_answer) << violation;
  }
}

TEST(Seed, ThatFailsKeepsItsDeadlinesAndItsBoundsOnSends) {
  expect_known_bug("deadline-9", Family::relays, {110056460, 270124198});
}

TEST(Seed, ThatFailsKeepsAServingPortWithinItsBoundInALongFork) {
  expect_known_bug("deadline-9", Family::rogues, {910000580});
}

TEST(Seed, ThatOnceFailedHasADeafPoolPushARunOfBlocksCalmly) {
  for (const uint64_t seed : {830006247, 830013843}) expect_promises_to_pools(seed);
}

// In turn: the polls of servers that carry a block through an outage; the attestations at its end.
TEST(Seed, ThatOnceFailedKeepsServersCalmWhileNoRelayIsInReach) {
  for (const uint64_t seed : {830004635, 910100575})
    EXPECT_THAT(run_seed(seed, {}, Family::neighbours).violations, testing::IsEmpty()) << seed;
}

TEST(Seed, ThatOnceFailedTellsAHiddenPoolThatItsBlockIsSaved) {
  for (const uint64_t seed : {1019, 2092, 4082, 910869, 661001477, 661002280, 910000922}) {
    Outcome outcome = run_seed(seed, {}, Family::pools);
    EXPECT_THAT(outcome.violations, testing::IsEmpty()) << seed;
    // That word would stand in for a `saved` that is late.
    EXPECT_EQ(outcome.tally["blocks not confirmed at first"], 0) << seed;
  }
}

// The block lies below a new pool's first tip, or only one honest relay's word can reach the pool.
TEST(Seed, ThatOnceFailedTellsAHiddenPoolInTimeThatItsBlockIsNotConfirmed) {
  for (const uint64_t seed : {583909250, 1011002617, 1011006641, 1011008757, 1012007341, 910455})
    expect_promises_to_pools(seed);
}

TEST(Seed, ThatOnceFailedSendsALostBlockAgainFromAHiddenAddress) {
  expect_promises_to_pools(1300007679);
}

TEST(Seed, ThatOnceWasLateOrNeverSavedKeepsEveryPromise) {
  using enum Family;
  for (const auto& [family, seed] :
       {std::pair(impostors, 960401682), {pools, 910000922}, {neighbours, 910001511}})
    EXPECT_THAT(run_seed(seed, {}, family).violations, testing::IsEmpty()) << seed;
}

// Seeds with chains are otherwise held only to kLooseSendBounds.
TEST(Seed, AlongChainsKeepsTheTightBoundsOnSends) {
  NeededDepths depths;
  for (uint64_t seed = 0; seed < kSeedsPerBatch / 2; ++seed)
    depths.merge(run_seed(seed, {}, Family::neighbours).depths);
  known_bug(
      "deadline-9", [&] { expect_bursts_within(depths, kSendBounds, 1); },
      [&] { expect_bursts_within(depths, kLooseSendBounds, 1); });
}

TEST(Seed, GivesNoWrongAnswerBesideARelayThatMakesUpAChainAndItsCheckpoints) {
  for (uint64_t seed = 0; seed < kSeedsPerBatch / 5; ++seed) {
    for (const Violation& violation : run_seed(seed, {}, Family::impostors).violations) {
      EXPECT_NE(violation.severity, Severity::wrong_answer)
          << violation << "\nTo see why: tessera-sim --impostors --packets --seed " << seed;
    }
  }
}

TEST(Seed, CallsOnlyThoseBlocksSafeOnWhichTheMiningPowerHasBeen) {
  for (uint64_t seed = 0; seed < kSeedsPerBatch / 2; ++seed) {
    const Outcome outcome = run_seed(seed, {}, Family::deposits);
    ASSERT_THAT(outcome.violations, testing::IsEmpty())
        << "To see why: tessera-sim --deposits --trace --seed " << seed;
    EXPECT_EQ(outcome.tally.at("blocks that were safe in time"), 2);
  }
}

TEST(Seed, ThatOnceFailedKeepsItsDeadlinesOnALongChain) {
  EXPECT_THAT(run_seed(41, {}, Family::impostors).violations, testing::IsEmpty());
}

TEST(Replay, ASeedGivesTheSameRunAgainAndAnotherSeedDoesNot) {
  std::set<uint64_t> hashes;
  for (uint64_t seed = 0; seed < kSeedsPerBatch / 2; ++seed) {
    const uint64_t hash = run_seed(seed).trace_hash;
    EXPECT_EQ(run_seed(seed).trace_hash, hash) << "seed " << seed;
    EXPECT_TRUE(hashes.insert(hash).second) << "seed " << seed;
  }
}

// Hash tables are keyed anew in each process, so this catches any reliance on their order.
TEST(Replay, AnotherProcessPrintsTheSameTrace) {
  constexpr uint64_t kSeeds = 10;
  std::ostringstream here;
  for (uint64_t seed = 0; seed < kSeeds; ++seed) run_seed(seed, {&here, true});

  const std::string command =
      fmt::format("'{}/tessera-sim' --packets --count {}", TESSERA_BIN_DIR, kSeeds);
  FILE* program = popen(command.c_str(), "r");
  ASSERT_NE(program, nullptr);
  std::string there;
  for (int byte = 0; (byte = fgetc(program)) != EOF;) there.push_back(static_cast<char>(byte));
  EXPECT_EQ(pclose(program), 0);

  EXPECT_THAT(here.str(), testing::HasSubstr("poll-reply changed"));
  EXPECT_TRUE(there.starts_with(here.str()));
}

}  // namespace
}  // namespace tessera::sim
