// The safe height, against chains and words of the relays that the test makes up.
#include "client/risk.h"

#include <gmock/gmock.h>

namespace tessera::client {
namespace {

using ledger::Entry;
using Hold = Risk::Hold;

wire::Count all_for(const ledger::Hash& tip) { return {tip, {wire::Count::Step{}}}; }

class SafeHeight : public testing::Test {
 protected:
  SafeHeight() { run(10s); }

  const Entry* grow(const Entry* top, size_t blocks) {
    for (; blocks > 0; --blocks) {
      const ledger::Header header{.parent = top->hash, .bits = top->header.bits, .nonce = ++nonce};
      top = headers.add_checked(header, header.hash());
    }
    return top;
  }
  void mine(size_t blocks) {
    for (; blocks > 0; --blocks, run(100ms)) tip = grow(tip, 1);
  }
  void restart() { watch.emplace(limits, RiskWatch::Memory(watch->memory())); }

  void survey() {
    const Entry* shared = ledger::HeaderTree::fork_point(headers.find(pools_tip->hash), tip);
    wire::Finding finding{.count = {tip->hash}};
    if (shared != tip)
      finding.count.steps.push_back({0, static_cast<uint8_t>(unlisted + pools_percent)});
    finding.count.steps.push_back({static_cast<uint16_t>(tip->height - shared->height), unlisted});
    word.as_of = now;
    word.findings.assign(signers, finding);
    first_alters(word.findings.front());
    word.dark_percent = now >= pool_heard + wire::kDarkAfter ? pools_percent : 0;
    word.unlisted_percent = unlisted;
  }
  // The relays give their word every 2 s. Notes the highest safe height, and each hold.
  void run(Duration time) {
    for (const Instant end = now + time; now < end;) {
      now += 100ms;
      if (!is_cut) {
        pool_heard = now;
        pools_tip = tip;
      }
      if (now >= word.as_of + 2s) survey();
      const auto dark = has_word ? std::optional(word) : std::nullopt;
      risk = watch->update({headers, *tip, status, user_has_tip, dark}, now).value_or(Risk{});
      risk.tip = {};
      highest = std::max(highest, risk.safe_height);
      if (risk.hold != Hold::none) holds.insert(risk.hold);
    }
  }

  ledger::HeaderTree headers{ledger::ChainParams::regtest()};
  uint32_t nonce = 0;
  const Entry* const base = grow(headers.root(), 101);
  const Entry* tip = base;
  Instant now{1h};
  Risk::Limits limits;
  std::optional<RiskWatch> watch{std::in_place, limits, RiskWatch::Memory{}};

  Status status = Status::fresh;
  bool user_has_tip = true;
  bool has_word = true;
  bool is_cut = false;
  uint8_t pools_percent = 60;
  Instant pool_heard = now;
  const Entry* pools_tip = base;
  uint8_t unlisted = 0;
  size_t signers = 3;
  std::function<void(wire::Finding&)> first_alters = [](wire::Finding&) {};
  DarkMining word{kLongAgo};

  Risk risk;
  ledger::Height highest = 0;
  std::set<Hold> holds;
};

TEST_F(SafeHeight, FollowsTheTipWithTheNextSurvey) {
  mine(6);
  run(2s);
  EXPECT_EQ(risk, (Risk{.safe_height = 107, .dark_mining_percent = 0}));
  EXPECT_THAT(holds, testing::IsEmpty());
}

TEST_F(SafeHeight, NeverCountsABlockFromBetweenACutAndItsNotice) {
  is_cut = true;
  run(100ms);
  mine(6);
  run(22s);
  EXPECT_EQ(risk, (Risk{101, 60, std::nullopt, Hold::dark_mining}));
  EXPECT_EQ(highest, 101);
}

TEST_F(SafeHeight, AHoldOutlastsRestartsAndEndsOnceThePoolHasSigned) {
  is_cut = true;
  run(30s);
  mine(6);
  restart();
  has_word = false;
  run(1s);
  EXPECT_EQ(risk, (Risk{})) << "nothing is told before the relays' word";
  has_word = true;
  run(1s);
  EXPECT_EQ(risk, (Risk{101, 60, std::nullopt, Hold::dark_mining}));
  pool_heard = now;
  run(3s);
  restart();
  run(9s);
  EXPECT_EQ(risk, (Risk{101, 0, std::nullopt, Hold::dark_mining}));
  EXPECT_EQ(highest, 101);
  is_cut = false;
  run(2s);
  EXPECT_EQ(risk, (Risk{.safe_height = 107, .dark_mining_percent = 0}));
}

TEST_F(SafeHeight, APoolsRestartOrASmallPoolsLossHoldsNothing) {
  is_cut = true;
  mine(1);
  run(5s);
  is_cut = false;
  run(5s);
  EXPECT_EQ(risk.safe_height, 102);
  pools_percent = 20;
  is_cut = true;
  run(30s);
  mine(1);
  run(5s);
  EXPECT_EQ(risk, (Risk{.safe_height = 103, .dark_mining_percent = 20}));
  EXPECT_THAT(holds, testing::IsEmpty());
}

TEST_F(SafeHeight, UnlistedMinersHoldItUntilTheLimitIsRaised) {
  unlisted = 30;
  mine(1);
  run(3s);
  EXPECT_EQ(risk, (Risk{101, 0, std::nullopt, Hold::unlisted_mining}));
  limits.dark_percent = 30;
  restart();
  run(1s);
  EXPECT_EQ(risk, (Risk{.safe_height = 102, .dark_mining_percent = 0}));
}

TEST_F(SafeHeight, OneRelayNeitherHoldsNorReleasesABlock) {
  first_alters = [](wire::Finding& finding) { finding.count.steps.clear(); };
  mine(1);
  run(3s);
  EXPECT_EQ(risk.safe_height, 102);
  first_alters = [&](wire::Finding& finding) { finding.count = all_for(tip->hash); };
  is_cut = true;
  mine(6);
  run(10s);
  EXPECT_EQ(highest, 102);
}

TEST_F(SafeHeight, AFindingVouchesOnlyForItsOwnChain) {
  signers = 2;
  const Entry* other = grow(base, 1);
  first_alters = [&](wire::Finding& finding) { finding.count = all_for(other->hash); };
  mine(6);
  run(5s);
  first_alters = [](wire::Finding& finding) { finding.count = all_for(ledger::sha256({})); };
  run(5s);
  EXPECT_EQ(highest, 101);
}

TEST_F(SafeHeight, StandsStillWithoutFreshnessTheChainOrTheRelaysWord) {
  const auto expect_still = [&](auto& cause, auto value, Hold hold) {
    const ledger::Height before = risk.safe_height;
    const auto was = std::exchange(cause, value);
    mine(1);
    run(20s);
    EXPECT_EQ(risk.safe_height, before);
    EXPECT_EQ(risk.hold, hold);
    cause = was;
    run(3s);
    EXPECT_EQ(risk, (Risk{.safe_height = before + 1, .dark_mining_percent = 0}));
  };
  expect_still(status, Status::isolated, Hold::not_fresh);
  expect_still(has_word, false, Hold::dark_unknown);
  expect_still(user_has_tip, false, Hold::none);
}

TEST_F(SafeHeight, ABriefLossOfFreshnessOnlyDelaysIt) {
  status = Status::stale;
  mine(1);
  run(12s);
  status = Status::fresh;
  EXPECT_EQ(highest, 101);
  run(100ms);
  EXPECT_EQ(risk.safe_height, 102);
  EXPECT_THAT(holds, testing::IsEmpty());
}

TEST_F(SafeHeight, AStartWithoutFreshnessIsAHoldAndTellsNoStoredHeight) {
  restart();
  status = Status::stale;
  run(100ms);
  EXPECT_EQ(risk, (Risk{0, 0, std::nullopt, Hold::not_fresh}));
}

TEST_F(SafeHeight, ARivalThatOnlyTheRelaysKnowHoldsAlsoOnceTheyHaveForgottenIt) {
  mine(6);
  run(5s);
  word.forks = {{101, 106}};
  run(2s);
  const Risk held{101, 0, Risk::Rival{101, 5, 1}, Hold::rival};
  EXPECT_EQ(risk, held);
  word.forks.clear();
  restart();
  run(10s);
  EXPECT_EQ(risk, held);
  mine(3);
  run(5s);
  EXPECT_EQ(risk, (Risk{.safe_height = 110, .dark_mining_percent = 0}));
}

TEST_F(SafeHeight, NothingBecomesSafeWhileTwoRelaysDisagreeOnACloseRival) {
  signers = 2;
  first_alters = [](wire::Finding& finding) { finding.forks = {wire::Fork{99, 101}}; };
  mine(3);
  run(31s);
  EXPECT_EQ(risk, (Risk{101, 0, std::nullopt, Hold::dark_unknown}));
  mine(1);
  run(5s);
  EXPECT_EQ(risk, (Risk{.safe_height = 105, .dark_mining_percent = 0}));
}

TEST_F(SafeHeight, FallsToTheForkOfACloseRivalUntilThatIsLeftBehind) {
  mine(6);
  run(5s);
  grow(ledger::HeaderTree::ancestor(tip, 104), 3);
  grow(base, 5);
  run(100ms);
  EXPECT_EQ(risk, (Risk{101, 0, Risk::Rival{101, 5, 1}, Hold::rival}));
  mine(2);
  restart();
  run(10s);
  EXPECT_EQ(risk, (Risk{101, 0, Risk::Rival{101, 5, 3}, Hold::rival}));
  mine(1);
  EXPECT_EQ(risk, (Risk{104, 0, Risk::Rival{104, 3, 3}, Hold::rival}));
  mine(1);
  run(5s);
  EXPECT_EQ(risk, (Risk{.safe_height = 111, .dark_mining_percent = 0}));
}

TEST_F(SafeHeight, ARivalHoldsAlthoughARestartHasLostItsHeaders) {
  mine(6);
  grow(base, 5);
  run(5s);
  ledger::HeaderTree stored(ledger::ChainParams::regtest());
  for (ledger::Height height = 1; height <= 107; ++height) {
    const Entry* entry = ledger::HeaderTree::ancestor(tip, height);
    stored.add_checked(entry->header, entry->hash);
  }
  pools_tip = tip = stored.best();
  headers = std::move(stored);
  restart();
  run(10s);
  EXPECT_EQ(risk, (Risk{101, 0, Risk::Rival{101, 5, 1}, Hold::rival}));
  mine(3);
  run(5s);
  EXPECT_EQ(risk, (Risk{.safe_height = 110, .dark_mining_percent = 0}));
}

TEST_F(SafeHeight, AfterARestartItWaitsForAUserWhoMayBeOnAnotherBranch) {
  restart();
  user_has_tip = false;
  run(1s);
  EXPECT_EQ(risk.safe_height, 0);
  user_has_tip = true;
  run(100ms);
  EXPECT_EQ(risk.safe_height, 101);
}

TEST_F(SafeHeight, AnOrdinaryRaceHoldsNothingAndItsWinnerWaitsItsOwnTime) {
  mine(1);
  const Entry* winner = grow(base, 1);
  run(5s);
  EXPECT_EQ(risk.safe_height, 102);
  winner = grow(winner, 1);
  run(1s);
  tip = winner;
  is_cut = true;
  run(3s);
  EXPECT_EQ(risk.safe_height, 101);
  is_cut = false;
  run(5s);
  EXPECT_EQ(risk.safe_height, 103);
  EXPECT_THAT(holds, testing::IsEmpty());
}

TEST_F(SafeHeight, NorDoesOneInWhichTheMinersAreSplit) {
  pools_tip = grow(base, 1);
  pool_heard = now + 1h;
  is_cut = true;
  mine(1);
  run(5min);
  EXPECT_EQ(highest, 101);
  EXPECT_THAT(holds, testing::IsEmpty());
}

TEST_F(SafeHeight, AStoredBlockThatTheHeadersLackMakesNoOtherSafe) {
  watch.emplace(limits, RiskWatch::Memory{ledger::sha256({}), 90});
  unlisted = 30;
  word.as_of = kLongAgo;
  run(1s);
  EXPECT_EQ(risk.safe_height, 0);
  unlisted = 0;
  run(5s);
  EXPECT_EQ(risk.safe_height, 101);
}

}  // namespace
}  // namespace tessera::client
