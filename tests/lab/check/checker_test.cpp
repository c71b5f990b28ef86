// Each test writes the history of a faultless run, spoils it in one way, and expects the checker
// to blame the right promise; or excuses it by the scenario, and expects no blame.
#include <set>

#include "check/verdict.h"
#include "scenario/text.h"

namespace tessera::check {
namespace {

using enum Record::Kind;
using testing::ElementsAre;
using testing::IsEmpty;

ledger::Hash hash(int block) { return ledger::sha256(bytes_of(block)); }
ledger::Work work(int height) { return {{static_cast<uint64_t>(height) + 10}}; }

// Three relays; clients 0 and 1 reach all of them, client 2 only relay 2, and 3 and 4 are pools.
// Block 1 is mined at 0 s and block 2 at 10 s. Relays hold each after 0.2 s, client C after
// 0.3 + C / 10 s.
class Checker : public testing::Test {
 protected:
  Checker() {
    add({.kind = start, .time_ms = kStartMs});
    add({.kind = prefix, .block = hash(0), .work = work(0)});
    for (uint32_t client = 0; client < 5; ++client) say(client, client::Status::fresh, -1s);
    for (const int block : {1, 2}) {
      const Duration at = (block - 1) * 10s;
      add({.kind = submit,
           .at = at,
           .block = hash(block),
           .parent = hash(block - 1),
           .work = work(block)});
      for (uint32_t relay = 0; relay < 3; ++relay) {
        add({.kind = given, .who = relay, .at = at + 100ms, .block = hash(block)});
        hold(relay, block, at + 200ms);
        state(announce, relay, block, at + 250ms, block);
      }
      add({.kind = saved, .at = at + 300ms, .block = hash(block), .relays = 0b011});
      for (uint32_t client = 0; client < 5; ++client)
        deliver(client, block, at + 300ms + client * 100ms);
    }
  }

  void add(const Record& record) { history_.push_back(record); }
  void hold(uint32_t relay, int block, Duration at) {
    add({.kind = held, .who = relay, .at = at, .block = hash(block)});
  }
  void state(Record::Kind kind, uint32_t relay, int block, Duration at, uint64_t seq) {
    add({.kind = kind,
         .who = relay,
         .at = at,
         .block = hash(block),
         .work = work(block),
         .time_ms = kStartMs + at / 1ms,
         .seq = seq});
  }
  void deliver(uint32_t client, int block, Duration at) {
    for (const Record::Kind kind : {have, tip})
      add({.kind = kind, .who = client, .at = at, .block = hash(block), .work = work(block)});
  }
  void say(uint32_t client, client::Status now, Duration at) {
    add({.kind = status, .state = now, .who = client, .at = at});
  }
  void know(uint32_t client, std::vector<uint32_t> servers, Duration at) {
    add({.kind = neighbours, .who = client, .at = at, .servers = std::move(servers)});
  }
  void erase(std::set<Record::Kind> kinds, uint32_t who, int block) {
    std::erase_if(history_, [&](const Record& r) {
      return kinds.contains(r.kind) && r.who == who && r.block == hash(block);
    });
  }
  void redeliver(uint32_t client, int block, Duration at) {
    erase({have, tip}, client, block);
    deliver(client, block, at);
  }

  std::set<int> broken(std::string_view events = "", const Measurements& measured = {}) {
    const scenario::Plan plan = scenario::plan_of(fmt::format(
        R"(relays = 3
           nodes = 3
           pools = 2
           client_class = [{{name = "all", share = 0.67{}}}, {{name = "one", share = 0.33, relays = [2]{}}}]
           pool_class = [{{name = "pools", count = 2, uplink_mbit = 8{}}}]
           block = [{{at_s = 0, pool = 0}}, {{at_s = 10, pool = 0}}]
           event = [{}]
           {})",
        first_class_keys_, more_keys_, pool_keys_, events, top_keys_));
    tidy(history_);
    const Verdict verdict(plan, history_, measured);
    summary_ = verdict.summary;
    exit_code_ = verdict.exit_code();
    std::set<int> promises;
    for (const Violation& violation : verdict.findings.violations)
      promises.insert(violation.promise);
    return promises;
  }

  static constexpr int64_t kStartMs = 1'800'000'000'000;
  History history_;
  std::string first_class_keys_;
  std::string more_keys_;
  std::string pool_keys_;
  std::string top_keys_;
  Json summary_;
  int exit_code_ = -1;
};

TEST_F(Checker, PassesAndTimesAFaultlessRun) {
  EXPECT_THAT(broken(), IsEmpty());
  EXPECT_EQ(exit_code_, 0);
  EXPECT_EQ(summary_["time_to_all_ms"], 700);
  EXPECT_EQ(summary_["pool_delay_ms"], 700);  // The miner's 600 ms do not count.
  EXPECT_EQ(summary_["mesh_ms"], 100);
  EXPECT_EQ(summary_["cut_off_clients"], 0);
}

TEST_F(Checker, P1ARelayIsLate) {
  erase({held, announce}, 2, 2);
  hold(2, 2, 12101ms);
  EXPECT_THAT(broken(), ElementsAre(1));
  EXPECT_EQ(exit_code_, 1);
  hold(2, 2, 12100ms);
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Checker, P1APoolWithAPathGetsNothingThrough) {
  std::erase_if(history_, [](const Record& r) { return r.kind != submit && r.block == hash(2); });
  EXPECT_THAT(broken(), ElementsAre(1));
  EXPECT_GT(summary_["time_to_all_ms"], 7000);
}

TEST_F(Checker, P1APoolGetsTimeForItsEarlierBlocksOnly) {
  // Both blocks pile up until 11 s, and each takes the uplink a little over 1 s.
  const auto given_at = [&](Duration first, Duration second) {
    for (Record& record : history_) {
      if (record.kind == submit) record.amount = 1'000'000;
      if (record.kind == given) record.at = record.block == hash(1) ? first : second;
    }
    return broken(R"({at_s = -1, for_s = 12, do = "cut", class = "pools"})").contains(1);
  };
  EXPECT_FALSE(given_at(14s, 15s));
  EXPECT_TRUE(given_at(15s, 15s));
}

TEST_F(Checker, APartitionExcusesTheFarSideUntilASecondAfterItHeals) {
  constexpr auto kSplit = R"({at_s = 9, for_s = 4, do = "partition", sides = [[0, 1], [2]]})";
  erase({given, held, announce}, 2, 2);
  redeliver(2, 2, 19s);
  EXPECT_THAT(broken(kSplit), ElementsAre(1, 3));
  hold(2, 2, 16s);
  EXPECT_THAT(broken(kSplit), IsEmpty());
  EXPECT_EQ(summary_["time_to_all_ms"], 700);
  redeliver(2, 2, 19001ms);
  EXPECT_THAT(broken(kSplit), ElementsAre(2));
}

TEST_F(Checker, P2AClientIsLateOrNeverServed) {
  redeliver(1, 2, 15100ms);
  EXPECT_THAT(broken(), IsEmpty());
  redeliver(1, 2, 15101ms);
  EXPECT_THAT(broken(), ElementsAre(2));
  erase({have, tip}, 1, 2);
  say(1, client::Status::stale, 15s);
  EXPECT_THAT(broken(), ElementsAre(2));
  EXPECT_EQ(summary_["blocks"][1]["missing_clients"], 1);
}

TEST_F(Checker, P2TheLoserOfARaceIsOwedToo) {
  add({.kind = submit, .who = 1, .at = 10s, .block = hash(3), .parent = hash(1), .work = work(2)});
  for (uint32_t relay = 0; relay < 3; ++relay) {
    add({.kind = given, .who = relay, .at = 10500ms, .block = hash(3)});
    hold(relay, 3, 10600ms);
  }
  add({.kind = saved, .at = 10700ms, .block = hash(3), .relays = 0b011});
  EXPECT_THAT(broken(), ElementsAre(2));
  for (uint32_t client = 0; client < 5; ++client)
    add({.kind = have, .who = client, .at = 11s, .block = hash(3)});
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Checker, P2AJoinerIsOwedOnlyTheTip) {
  more_keys_ = ", join_at_s = 11";
  erase({have, tip}, 2, 1);
  redeliver(2, 2, 16s);
  say(2, client::Status::stale, 11s);
  say(2, client::Status::fresh, 16001ms);
  EXPECT_THAT(broken(), IsEmpty());
  EXPECT_EQ(summary_["time_to_all_ms"], 700);
  redeliver(2, 2, 16001ms);
  EXPECT_THAT(broken(), ElementsAre(2));
}

TEST_F(Checker, P3SavedNeedsTwoHolders) {
  add({.kind = saved, .at = 1s, .block = hash(1), .relays = 0b100});
  EXPECT_THAT(broken(), ElementsAre(3));
}

TEST_F(Checker, P1ABlockThatDiesWithItsOnlyRelayMustBeSentAgain) {
  std::erase_if(history_, [](const Record& r) { return r.kind != submit && r.block == hash(2); });
  add({.kind = given, .who = 1, .at = 10100ms, .block = hash(2)});
  constexpr auto kDies = R"({at_s = 10.15, for_s = 1, do = "kill", relays = [1]})";
  EXPECT_THAT(broken(kDies), ElementsAre(1));
}

TEST_F(Checker, P3ASubmissionHasOneResult) {
  add({.kind = saved, .at = 1s, .block = hash(1), .relays = 0b011});
  EXPECT_THAT(broken(), ElementsAre(3));
}

TEST_F(Checker, P4OnePeerThatIsAheadSetsTheBar) {
  constexpr auto kAway = R"({at_s = 9, for_s = 2, do = "kill", relays = [0]})";
  erase({given, held, announce, saved}, 0, 2);
  erase({held, announce}, 2, 2);
  hold(2, 2, 11200ms);
  hold(0, 2, 12s);
  add({.kind = saved, .at = 11300ms, .block = hash(2), .relays = 0b110});
  EXPECT_THAT(broken(kAway), IsEmpty());
  state(sign, 0, 1, 11500ms, 5);
  EXPECT_THAT(broken(kAway), ElementsAre(4));
}

TEST_F(Checker, P5ARelaySignsOnlyForWhatIsOnItsDiskNow) {
  constexpr auto kLoss = R"({at_s = 1, for_s = 1, do = "kill", relays = [0], disk = "empty"})";
  state(sign, 0, 1, 3s, 1);
  hold(0, 1, 4s);
  EXPECT_THAT(broken(kLoss), ElementsAre(5));
  hold(0, 1, 3s);
  EXPECT_THAT(broken(kLoss), IsEmpty());
}

TEST_F(Checker, P3ALostDiskMustBeRefilled) {
  constexpr auto kLoss = R"({at_s = 1, for_s = 1, do = "kill", relays = [0], disk = "empty"})";
  EXPECT_THAT(broken(kLoss), ElementsAre(1, 3));
  hold(0, 1, 7s);
  EXPECT_THAT(broken(kLoss), IsEmpty());
}

TEST_F(Checker, P3ABlockMustStillBeOnDisk) {
  add({.kind = inspected, .who = 1, .at = 20s});
  add({.kind = stored, .who = 1, .at = 20s, .block = hash(1)});
  EXPECT_THAT(broken(), ElementsAre(3));
  add({.kind = stored, .who = 1, .at = 20s, .block = hash(2)});
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Checker, P4WorkIsOrderedBySeqNotByArrival) {
  state(announce, 0, 1, 12s, 1);
  EXPECT_THAT(broken(), IsEmpty());
  state(announce, 0, 1, 12s, 3);
  EXPECT_THAT(broken(), ElementsAre(4));
}

TEST_F(Checker, P4ARestartMustNotRewindSeq) {
  state(sign, 0, 2, 11s, 9);
  state(sign, 0, 2, 12s, 8);
  EXPECT_THAT(broken(), ElementsAre(4));
}

TEST_F(Checker, P4ARestartedRelayMustResyncFirst) {
  constexpr auto kAway = R"({at_s = 9, for_s = 2, do = "kill", relays = [0]})";
  erase({given, held, announce}, 0, 2);
  erase({saved}, 0, 2);
  add({.kind = saved, .at = 10300ms, .block = hash(2), .relays = 0b110});
  hold(0, 2, 12s);
  state(sign, 0, 2, 12s, 6);
  EXPECT_THAT(broken(kAway), IsEmpty());
  state(sign, 0, 1, 11500ms, 5);
  EXPECT_THAT(broken(kAway), ElementsAre(4));
}

// Relay 0 starts on an empty disk at 12 s. The two blocks make a backlog that is granted 10 s.
class CheckerWithABacklog : public Checker {
 protected:
  std::set<int> broken_if(Duration holds_at, Duration advertises_at, uint64_t bytes = 30'000'000) {
    const History before = history_;
    for (Record& record : history_) {
      if (record.kind == submit) record.amount = bytes;
    }
    for (const int block : {1, 2}) hold(0, block, holds_at);
    if (advertises_at != kForever) state(sign, 0, 2, advertises_at, 9);
    // The clock's event only makes the run last.
    const std::set<int> promises = broken(
        R"({at_s = 11, for_s = 1, do = "kill", relays = [0], disk = "empty"},
           {at_s = 30, do = "clock", relays = [1], skew_s = 1})");
    history_ = before;
    return promises;
  }
};

TEST_F(CheckerWithABacklog, P4ItMustAdvertiseInTheTimeThatItIsGranted) {
  EXPECT_THAT(broken_if(25s, 25s), IsEmpty());
  EXPECT_THAT(broken_if(25s, 25001ms), ElementsAre(4));
  EXPECT_THAT(broken_if(25s, kForever), ElementsAre(4));
  EXPECT_THAT(broken_if(27001ms, 27001ms), ElementsAre(1, 3, 4));
}

TEST_F(CheckerWithABacklog, P1ItIsLiveOnceItAdvertises) {
  add({.kind = submit, .at = 15s, .block = hash(3), .parent = hash(1), .work = work(2)});
  for (const uint32_t relay : {1, 2}) hold(relay, 3, 16s);
  add({.kind = saved, .at = 17s, .block = hash(3), .relays = 0b110});
  for (uint32_t client = 0; client < 5; ++client)
    add({.kind = have, .who = client, .at = 17s, .block = hash(3)});
  hold(0, 3, 20001ms);
  EXPECT_THAT(broken_if(18s, 18s), ElementsAre(1, 3));
  EXPECT_THAT(broken_if(18s, 18001ms), IsEmpty());
}

TEST_F(CheckerWithABacklog, P1AShortOneEarnsNothing) {
  EXPECT_THAT(broken_if(17s, 17s, 6'000'000), IsEmpty());
  EXPECT_THAT(broken_if(17001ms, 17001ms, 5'900'000), ElementsAre(1, 3));
}

TEST_F(CheckerWithABacklog, P4TheChainFromBeforeTheRunCounts) {
  for (int older = 1; older < 16'000; ++older) add({.kind = prefix, .block = hash(-older)});
  EXPECT_THAT(broken_if(25s, 25s, 0), IsEmpty());
  EXPECT_THAT(broken_if(25s, 25010ms, 0), ElementsAre(4));
}

TEST_F(CheckerWithABacklog, P1AScenarioCanGrantNothing) {
  top_keys_ = "long_backlogs = false";
  EXPECT_THAT(broken_if(17001ms, 17001ms), ElementsAre(1, 3));
}

TEST_F(Checker, P5NothingButValidBlocksIsHeldOrServed) {
  add({.kind = submit,
       .valid = false,
       .at = 12s,
       .block = hash(3),
       .parent = hash(2),
       .work = work(3)});
  add({.kind = given, .at = 12s, .block = hash(3)});
  EXPECT_THAT(broken(), IsEmpty());
  const History clean = history_;
  for (const int block : {3, 99}) {
    for (const Record::Kind kind : {held, announce, have}) {
      history_ = clean;
      state(kind, 0, block, 13s, 7);
      EXPECT_THAT(broken(), ElementsAre(5));
    }
  }
}

TEST_F(Checker, P5ValidationComesBeforeTheAnnouncement) {
  state(announce, 0, 2, 10100ms, 2);
  EXPECT_THAT(broken(), ElementsAre(5));
}

TEST_F(Checker, P6ATipMustGainWork) {
  const History clean = history_;
  for (const int block : {1, 2}) {
    history_ = clean;
    deliver(0, block, 12s);
    EXPECT_THAT(broken(), ElementsAre(6));
  }
}

TEST_F(Checker, P6ANewClientsFirstTipMustHaveItsTrueWork) {
  history_.insert(history_.begin(), {.kind = tip, .at = -1s, .block = hash(0), .work = {{1}}});
  EXPECT_THAT(broken(), ElementsAre(6));
}

TEST_F(Checker, P7AFloodExcusesNewcomersButNotAdmittedClients) {
  constexpr auto kFlood = R"({at_s = 5, do = "flood", packets_per_s = 1000, relays = [2]})";
  erase({have, tip}, 2, 2);
  say(2, client::Status::stale, 15s);
  EXPECT_THAT(broken(kFlood), ElementsAre(2, 7));
  erase({have, tip}, 2, 1);
  std::erase_if(history_, [](const Record& r) { return r.kind == status && r.who == 2; });
  more_keys_ = ", join_at_s = 6";
  EXPECT_THAT(broken(kFlood), IsEmpty());
  EXPECT_THAT(broken(), ElementsAre(2));
}

TEST_F(Checker, P8ACutOffClientMustSayStaleUntilItsPathReturns) {
  constexpr auto kCut = R"({at_s = 2, for_s = 10, do = "cut", class = "one"})";
  redeliver(2, 2, 13s);
  say(2, client::Status::fresh, 13s);
  say(2, client::Status::stale, 7001ms);
  EXPECT_THAT(broken(kCut), ElementsAre(8));
  say(2, client::Status::stale, 7s);
  EXPECT_THAT(broken(kCut), IsEmpty());
  EXPECT_EQ(summary_["cut_off_clients"], 1);
  EXPECT_EQ(summary_["time_to_all_ms"], 700);
  say(2, client::Status::fresh, 9s);
  EXPECT_THAT(broken(kCut), ElementsAre(8));
}

TEST_F(Checker, P8APathThatReturnsToADyingRelayIsNoExcuse) {
  say(2, client::Status::stale, 17s);
  const auto cut_until = [&](int end_s) {
    return broken(fmt::format(R"({{at_s = 11, for_s = {}, do = "cut", class = "one"}},
        {{at_s = 12, do = "kill", relays = [2], part = "slow"}})",
                              end_s - 11));
  };
  EXPECT_THAT(cut_until(13), ElementsAre(8));
  EXPECT_THAT(cut_until(17), ElementsAre(8));
}

TEST_F(Checker, P8NorIsAPollThatWaitsForAPausedRelay) {
  say(2, client::Status::stale, 18s);
  const auto paused_for = [&](int seconds) {
    return broken(fmt::format(R"({{at_s = 11, for_s = {}, do = "pause", relays = [2]}},
        {{at_s = 13, do = "cut", class = "one"}})",
                              seconds));
  };
  EXPECT_THAT(paused_for(3), ElementsAre(8));
  EXPECT_THAT(paused_for(8), ElementsAre(8));
}

TEST_F(Checker, P8ARelayThatRunsButStaysSilentIsNoExcuse) {
  constexpr auto kWaitsForADeadPeer = R"({at_s = 11, do = "kill", relays = [0]},
      {at_s = 11, for_s = 1, do = "kill", relays = [2], disk = "empty"})";
  EXPECT_THAT(broken(kWaitsForADeadPeer), ElementsAre(8));
  say(2, client::Status::stale, 16s);
  EXPECT_THAT(broken(kWaitsForADeadPeer), IsEmpty());
}

TEST_F(Checker, P8AResumedRelayIsHeardBeforeItIsLive) {
  EXPECT_THAT(broken(R"({at_s = 11, for_s = 2.5, do = "pause", relays = [2]})"), IsEmpty());
}

TEST_F(Checker, P8SayingStaleForGoodDoesNotPass) {
  say(0, client::Status::stale, 1s);
  EXPECT_THAT(broken(), ElementsAre(8));
}

TEST_F(Checker, P8AClientBehindALoneRelayMustNotSayFresh) {
  constexpr auto kAlone = R"({at_s = 1, do = "partition", sides = [[0, 1], [2]]})";
  erase({given, held, announce}, 2, 2);
  erase({have, tip}, 2, 2);
  say(2, client::Status::isolated, 9001ms);
  EXPECT_THAT(broken(kAlone), ElementsAre(8));
  say(2, client::Status::isolated, 9s);
  EXPECT_THAT(broken(kAlone), IsEmpty());
}

TEST_F(Checker, P8NorMustOneThatLacksAnAnnouncedTip) {
  erase({have, tip}, 0, 2);
  EXPECT_THAT(broken(), ElementsAre(2, 8));
  say(0, client::Status::stale, 15s);
  EXPECT_THAT(broken(), ElementsAre(2));
}

TEST_F(Checker, P8TheTimeCountsFromTheRelaysHoweverLateAClientHears) {
  constexpr auto kCut = R"({at_s = 10, for_s = 3, do = "cut", class = "one"})";
  redeliver(2, 2, 16s);
  say(2, client::Status::stale, 15251ms);
  say(2, client::Status::fresh, 16s);
  EXPECT_THAT(broken(kCut), ElementsAre(8));
  say(2, client::Status::stale, 15250ms);
  EXPECT_THAT(broken(kCut), IsEmpty());
}

TEST_F(Checker, P8AClientThatComesBackFarBehindHasNoTimeAtAll) {
  constexpr auto kCut = R"({at_s = 2, for_s = 14, do = "cut", class = "one"})";
  redeliver(2, 2, 17s);
  say(2, client::Status::stale, 6s);
  say(2, client::Status::fresh, 17s);
  EXPECT_THAT(broken(kCut), IsEmpty());
  say(2, client::Status::fresh, 16900ms);
  EXPECT_THAT(broken(kCut), ElementsAre(8));
}

TEST_F(Checker, P8ATipDoesNotStandForAnAncestorThatIsLacking) {
  erase({have, tip}, 0, 1);
  add({.kind = have, .at = 17s, .block = hash(1)});
  say(0, client::Status::stale, 5s);
  say(0, client::Status::fresh, 17s);
  EXPECT_THAT(broken(), ElementsAre(2));
  say(0, client::Status::fresh, 11s);
  EXPECT_THAT(broken(), ElementsAre(2, 8));
}

TEST_F(Checker, P8SayingIsolatedForGoodDoesNotPass) {
  say(0, client::Status::isolated, 1s);
  say(0, client::Status::fresh, 7001ms);
  EXPECT_THAT(broken(), ElementsAre(8));
  say(0, client::Status::fresh, 6999ms);
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Checker, P3ABlockMustBeSavedWhileTwoRelaysAreLive) {
  erase({saved}, 0, 2);
  EXPECT_THAT(broken(), ElementsAre(3));
  EXPECT_FALSE(broken(R"({at_s = 10.25, do = "kill", relays = [0, 1]})").contains(3));
}

TEST_F(Checker, ACrashFailsTheRun) {
  add({.kind = crash, .who = 1, .at = 3s, .reason = "tessera-slow ended"});
  EXPECT_THAT(broken(), ElementsAre(kCrash));
  EXPECT_EQ(exit_code_, 1);
}

TEST_F(Checker, APromiseThatWasNotExercisedIsNotTested) {
  broken();
  EXPECT_EQ(summary_["promises"]["P2"], "held");
  for (const char* promise : {"P4", "P5", "P7", "P8"})
    EXPECT_EQ(summary_["promises"][promise], "not tested");
  broken(R"({at_s = 0, do = "greedy", clients = 1})");
  EXPECT_EQ(summary_["promises"]["P7"], "held");
}

TEST_F(Checker, AMissWithinTheLabsLagIsCalledThatAndStillFails) {
  add({.kind = lag, .amount = 300'000, .reason = "swarm"});
  say(0, client::Status::stale, 15s);
  say(0, client::Status::fresh, 15500ms);
  redeliver(0, 2, 15300ms);
  EXPECT_THAT(broken(), ElementsAre(2));
  EXPECT_EQ(summary_["promises"]["P2"], "MISSED, within the lab's lag");
  EXPECT_EQ(summary_["promises_held"], false);
  redeliver(0, 2, 15500ms);
  broken();
  EXPECT_EQ(summary_["promises"]["P2"], "BROKEN");
}

// Clients 0 and 1 serve. Client 2's only relay is gone from 2 s on.
class CheckerWithNeighbours : public Checker {
 protected:
  CheckerWithNeighbours() {
    first_class_keys_ = ", serving_percent = 100";
    erase({given, held, announce}, 2, 2);
    know(2, {0}, -5s);
  }
  std::set<int> broken_with(std::string_view events = "") {
    return broken(fmt::format(R"({{at_s = 2, do = "kill", relays = [2]}}, {})", events));
  }
};

TEST_F(CheckerWithNeighbours, AChainIsOwedEachBlockAndFreshness) {
  EXPECT_THAT(broken_with(), IsEmpty());
  EXPECT_EQ(summary_["no_relay_path_clients"], 1);
  EXPECT_EQ(summary_["cut_off_clients"], 0);
  EXPECT_EQ(summary_["reach_percent"], 100);
  EXPECT_EQ(summary_["blocks"][1]["reached_by_hops"], Json({4, 1}));
  redeliver(2, 2, 15101ms);
  EXPECT_THAT(broken_with(), ElementsAre(2));
  EXPECT_EQ(summary_["time_to_all_ms"], 5101);
  EXPECT_EQ(summary_["reach_percent"], 80);
  redeliver(2, 2, 11s);
  say(2, client::Status::stale, 3s);
  EXPECT_THAT(broken_with(), ElementsAre(8));
}

TEST_F(CheckerWithNeighbours, ForgettingThemEscapesP2ButNotTheReach) {
  erase({have, tip}, 2, 2);
  know(2, {}, 5s);
  say(2, client::Status::stale, 15s);
  EXPECT_THAT(broken_with(), IsEmpty());
  EXPECT_EQ(summary_["cut_off_clients"], 1);
  EXPECT_EQ(summary_["reach_percent"], 80);
}

TEST_F(CheckerWithNeighbours, OneOnAnotherHostIsKnownByItsPort) {
  add({.kind = neighbours, .who = 2, .at = -4s, .ports = {"192.0.2.1:7"}});
  broken_with();
  EXPECT_EQ(summary_["cut_off_clients"], 1);
  add({.kind = serves, .who = 1, .at = -9s, .ports = {"192.0.2.1:7"}});
  EXPECT_THAT(broken_with(), IsEmpty());
  EXPECT_EQ(summary_["cut_off_clients"], 0);
}

TEST_F(CheckerWithNeighbours, ABrokenChainMustBeNoticed) {
  constexpr auto kCut = R"({at_s = 11, do = "cut", class = "all"})";
  for (const uint32_t client : {0, 1}) say(client, client::Status::stale, 16s);
  EXPECT_THAT(broken_with(kCut), ElementsAre(8));
  say(2, client::Status::stale, 16s);
  EXPECT_THAT(broken_with(kCut), IsEmpty());
}

// The pools' own relay is gone from 2 s on, and only their hidden addresses know a server.
class CheckerWithHiddenAddresses : public CheckerWithNeighbours {
 protected:
  CheckerWithHiddenAddresses() {
    pool_keys_ = ", relays = [2], hidden_addresses = 1";
    for (const uint32_t pool : {3, 4})
      add({.kind = hidden_neighbours, .who = pool, .at = -5s, .servers = {0}});
  }
};

TEST_F(CheckerWithHiddenAddresses, APoolIsOwedEachBlockAndFreshnessThere) {
  EXPECT_THAT(broken_with(), IsEmpty());
  EXPECT_EQ(summary_["cut_off_mining_percent"], 0);
  EXPECT_EQ(summary_["blocks_of_hidden_pools"], 1);
  EXPECT_EQ(summary_["blocks_from_hidden_addresses"], 0);
  redeliver(4, 2, 15101ms);
  EXPECT_THAT(broken_with(), ElementsAre(2));
  redeliver(4, 2, 11s);
  say(4, client::Status::stale, 3s);
  EXPECT_THAT(broken_with(), ElementsAre(8));
  add({.kind = hidden_neighbours, .who = 4, .at = -4s});
  EXPECT_THAT(broken_with(), IsEmpty());
  EXPECT_NEAR(summary_["cut_off_mining_percent"], 33.33, 0.01);
}

TEST_F(CheckerWithHiddenAddresses, ItsOwnBlockMayWaitButMustLeave) {
  constexpr auto kLonger = R"({at_s = 20, do = "rebind"})";
  std::erase_if(history_, [](const Record& r) { return r.kind != submit && r.block == hash(2); });
  EXPECT_THAT(broken_with(), IsEmpty());  // The run ends before it is due.
  EXPECT_THAT(broken_with(kLonger), ElementsAre(1));
}

TEST_F(CheckerWithHiddenAddresses, NotConfirmedIsNotSaved) {
  constexpr auto kLonger = R"({at_s = 30, do = "rebind"})";
  EXPECT_THAT(broken_with(kLonger), IsEmpty());
  for (Record& record : history_) {
    if (record.kind == saved && record.block == hash(2)) record.kind = unconfirmed;
  }
  EXPECT_THAT(broken_with(kLonger), ElementsAre(3));
}

TEST_F(CheckerWithHiddenAddresses, ItCountsWhatLeftAndBlamesWhatNeedNotHave) {
  add({.kind = left_hidden, .who = 3, .at = 10s, .block = hash(2)});
  EXPECT_THAT(broken_with(), IsEmpty());
  EXPECT_EQ(summary_["blocks_from_hidden_addresses"], 1);
  add({.kind = exposed, .who = 3, .at = 1s, .reason = "its key"});
  EXPECT_THAT(broken_with(), ElementsAre(kPrivacy));
}

TEST_F(Checker, P8AnnouncementsCarryTheRelaysTime) {
  add({.kind = announce,
       .at = 11s,
       .block = hash(2),
       .work = work(2),
       .time_ms = kStartMs + 70'000,
       .seq = 3});
  EXPECT_THAT(broken(), ElementsAre(8));
  EXPECT_THAT(broken(R"({at_s = 1, do = "clock", skew_s = 60})"), IsEmpty());
}

TEST_F(Checker, CountsSendsOfAllSwarmsForEachClientAndBlock) {
  for (const uint64_t count : {100, 25}) add({.kind = sends, .amount = count});
  broken();
  EXPECT_EQ(summary_["sends_per_client"], 12.5);
}

TEST_F(Checker, MeasuresThePortsUseUntilABacklogIsGone) {
  constexpr auto kCut = R"({at_s = 8, for_s = 4, do = "cut", class = "all"})";
  broken(kCut);
  EXPECT_TRUE(summary_["backlog"].is_null());

  // The ports carry 3,000 packets, or 3.54 MB, a second. Two clients take 2.36 MB each in 2 s.
  top_keys_ = "relay_port_packets_per_s = 1000\nrelay_port_mbit = 100";
  first_class_keys_ = ", known_tx_percent = 90";
  for (Record& record : history_) record.amount = record.kind == submit ? 2'360'000 : 0;
  redeliver(0, 2, 13s);
  redeliver(1, 2, 14s);
  broken(kCut);
  EXPECT_EQ(
      summary_["backlog"],
      Json({{"at_ms", 12000}, {"clients", 2}, {"drained_ms", 2000}, {"useful_percent", 66.67}}));

  erase({have, tip}, 1, 2);
  broken(kCut);
  EXPECT_TRUE(summary_["backlog"]["drained_ms"].is_null());
  EXPECT_LT(summary_["backlog"]["useful_percent"], 15);
}

TEST_F(Checker, AWeakFloodALateLabOrAMissingBlockVoidsTheRun) {
  broken("", {.flood_share = 0.94});
  EXPECT_EQ(exit_code_, 2);
  EXPECT_EQ(summary_["promises_held"], false);
  const History clean = history_;
  add({.kind = lag, .amount = kSwarmLagLimit / 1us + 1'000, .reason = "swarm"});
  broken();
  EXPECT_EQ(exit_code_, 2);
  history_ = clean;
  std::erase_if(history_, [](const Record& r) { return r.block == hash(2); });
  broken();
  EXPECT_EQ(exit_code_, 2);
}

TEST_F(Checker, EveryClientWithAPathTakesASignedRosterInTime) {
  constexpr auto kRevoke = R"({at_s = 1, do = "revoke", relays = [2]})";
  for (const uint32_t client : {0, 1, 3}) add({.kind = roster, .who = client, .at = 2s, .seq = 2});
  add({.kind = roster, .who = 4, .at = 16001ms, .seq = 2});
  EXPECT_THAT(broken(kRevoke), ElementsAre(kRoster));
  add({.kind = roster, .who = 4, .at = 16s, .seq = 2});
  EXPECT_THAT(broken(kRevoke), IsEmpty());  // Client 2 reaches only the revoked relay.
}

TEST_F(Checker, AHistoryReadsBackTheSame) {
  say(0, client::Status::isolated, -1s);
  know(2, {0, 1}, 1s);
  add({.kind = unsaved, .block = hash(2), .reason = "a \"quoted\"\nreason"});
  const Scratch folder;
  write_history(folder / "a", history_);
  History again;
  read_history(folder / "a", again);
  write_history(folder / "b", again);
  EXPECT_EQ(again.size(), history_.size());
  EXPECT_EQ(read_text(folder / "a"), read_text(folder / "b"));
  EXPECT_THAT([&] { read_history(folder.write("c", "\n{\"event\":\"have\"}\n"), again); },
              Refuses("c:2"));
  EXPECT_THAT([&] { read_history(folder.write("d", std::string(2 << 20, '[')), again); },
              Refuses("d:1: the limit for a line"));
  EXPECT_THAT([&] { read_history("/dev/zero", again); }, Refuses("is a device"));
}

}  // namespace
}  // namespace tessera::check
