#include "transfer/tracking/tracker.h"

#include <gtest/gtest.h>

#include "transfer/following.h"
#include "transfer/table_model.h"

namespace tessera::transfer {
namespace {

class Tracking : public testing::Test, protected Fetcher::Owner, protected Tracker::Owner {
  void on_download_ended(const Fetcher::Job& /*job*/, Instant /*now*/) override {}
  bool wants(const ledger::Entry& entry) const override { return entry.height > 0; }
};

// Behind full ports all clients stall at once, and their questions must not fill the ports further.
TEST_F(Tracking, AsksEverMoreRarelyAboutAStalledBlock) {
  const ledger::ChainParams chain = ledger::ChainParams::tessera();
  const PreparedBlock prepared(
      miner::Miner(chain, {.seed = 1, .block_bytes = 1000}).prefix().front());
  ledger::HeaderTree tree(chain);
  Assembler assembler(nullptr);
  Fetcher fetcher(assembler, *this, false);
  Tracker tracker(tree, fetcher, *this, false);
  Recorder out;
  const auto relay = std::make_shared<Source>(
      Source{wire::Channel{.outbox = &out}, std::make_shared<Line>(), true, PathEstimator(40ms)});
  Recorder to_neighbour;
  const auto neighbour = std::make_shared<Source>(*relay);
  neighbour->channel.outbox = &to_neighbour;
  tracker.set_relays({{0, {relay}}});
  tracker.add_neighbour(100, {neighbour});
  tracker.advance({}, wall_now());
  for (const HolderId id : {0, 100})
    tracker.on_holdings(id, {.tip = prepared.info(), .height = 1}, {}, {});

  const auto questions_between = [&](Duration from, Duration to) {
    for (Duration at = from; at < to; at += 10ms) tracker.advance(Instant{at}, wall_now());
    return to_neighbour.take().size();
  };
  EXPECT_EQ(questions_between(0s, 1s), 1U);
  EXPECT_LE(questions_between(1s, 30s), 5U);
  EXPECT_GE(questions_between(30s, 60s), 2U);
  EXPECT_TRUE(out.take().empty()) << "the download itself asks the relay";
}

TEST(HeaderReader, WithAGapLeftItAsksForThatAndNotPastTheEnd) {
  Recorder out;
  const Holder holder{{std::make_shared<Source>(
      Source{wire::Channel{.outbox = &out}, std::make_shared<Line>(), true, PathEstimator(40ms)})}};
  HeaderReader reader({1, 0}, 20);
  for (int reply = 0; reply < 5; ++reply) {
    std::vector<wire::Cursor> asked;
    for (const Duration later : {0ms, 20ms})
      reader.advance(holder, Instant{} + reply * 60ms + later,
                     [&](wire::Cursor from) { asked.push_back(from); });
    EXPECT_EQ(asked, (std::vector<wire::Cursor>{{1, 0}})) << reply;
    reader.on_page({.from = {15, 0}, .next = {21, 0}, .then = wire::Headers::Then::done});
  }
}

TEST(HeaderReader, APageThatWasOnlyOvertakenIsNotAskedForAgain) {
  Recorder out;
  const Holder holder{{std::make_shared<Source>(
      Source{wire::Channel{.outbox = &out}, std::make_shared<Line>(), true, PathEstimator(40ms)})}};
  HeaderReader reader({1, 0}, 20);
  int questions = 0;
  const auto count = [&](wire::Cursor) { ++questions; };
  reader.advance(holder, Instant{}, count);
  reader.on_page({.from = {15, 0}, .next = {21, 0}, .then = wire::Headers::Then::done});
  reader.advance(holder, Instant{} + 40ms, count);
  reader.on_page({.from = {1, 0}, .next = {15, 0}, .then = wire::Headers::Then::more_follow});
  EXPECT_TRUE(reader.take(Instant{} + 45ms) && reader.take(Instant{} + 45ms) && reader.ended());
  EXPECT_EQ(questions, 1);
}

TEST(BlockTable, DecidesAsItsModelDoes) {
  std::mt19937 dice(1);
  size_t questions = 0;
  size_t given_up = 0;
  for (int run = 0; run < 2000; ++run) {
    Bytes script(1000);
    std::ranges::generate(script, [&] { return static_cast<uint8_t>(dice()); });
    TableModel model;
    ASSERT_TRUE(model.run(script)) << to_hex(script);
    questions += model.questions;
    given_up += model.given_up;
  }
  EXPECT_GT(questions, 100'000U);
  EXPECT_GT(given_up, 1000U);
}

TEST_F(Following, ANeighboursHeadersConnectATipButMakeNothingElseWanted) {
  const ledger::Entry* tip = grow(truth, truth.root(), 5);
  const ledger::Entry* unsigned_side = grow(truth, truth.root(), 2, 1);
  add(kNeighbour, truth);
  announce(kNeighbour, tip);
  run(1s);
  EXPECT_TRUE(fetching(tip));
  EXPECT_TRUE(fetching(tip->parent));
  ASSERT_NE(tree.find(unsigned_side->hash), nullptr);
  tracker.on_description(kNeighbour, {unsigned_side->hash, true, 2, info_of(*unsigned_side)}, now);
  EXPECT_FALSE(fetching(unsigned_side));
  EXPECT_EQ(tracker.fetchable(info_of(*unsigned_side)), nullptr);
}

TEST_F(Following, ANeighbourThatPassesOnHoldingsIsNoSourceYet) {
  const ledger::Entry* tip = grow(truth, truth.root(), 1);
  add(kNeighbour, truth).has_bodies = false;
  announce(kNeighbour, tip);
  run(30s);
  EXPECT_FALSE(fetching(tip));
  EXPECT_NE(tracker.fetchable(info_of(*tip)), nullptr);
  EXPECT_TRUE(unavailable.empty());
  holders.at(kNeighbour).has_bodies = true;
  run(1s);
  EXPECT_TRUE(fetching(tip));
}

TEST_F(Following, FortySilentNeighboursDoNotHideTheFarHonestOne) {
  const ledger::Entry* tip = grow(truth, truth.root(), 3);
  for (HolderId id = kNeighbour; id <= kNeighbour + 40; ++id) {
    add(id, truth, id < kNeighbour + 40 ? 10ms : 100ms).silent = id < kNeighbour + 40;
    announce(id, tip);
  }
  run(2500ms);
  EXPECT_TRUE(fetching(tip->parent->parent));
}

// It passes on two relays' holdings in turn, and nearly every round falls on those with no orphan.
TEST_F(Following, AForkThatWasReadInVainIsReadAgainThoughOtherHoldingsComeBetween) {
  const ledger::Entry* fork = grow(truth, truth.root(), 3);
  wire::Holdings other = holdings_at(*grow(lies, lies.root(), 1, 1));
  other.sides = {ledger::Hash{}};
  other.side_count = 1;
  FakeHolder& neighbour = add(kNeighbour, lies);
  run(10ms);
  announce(kNeighbour, fork);
  run(1s);
  ASSERT_EQ(tree.find(fork->hash), nullptr);
  neighbour.tree = &truth;
  for (int turn = 0; turn < 5; ++turn) {
    tracker.on_holdings(kNeighbour, other, {}, now);
    run(295ms);
    announce(kNeighbour, fork);
    run(5ms);
  }
  EXPECT_NE(tree.find(fork->hash), nullptr);
}

// The line's queue takes only the first page of each reply.
TEST_F(Following, AReadThatBeginsAboveAForkIsNotReadToItsEnd) {
  tracker.add_branch(*grow(truth, truth.root(), 110));
  const ledger::Entry* fork = grow(truth, truth.root(), 111, 1);
  FakeHolder& relay = add(0, truth);
  announce(0, fork);
  for (const Instant end = now + 20s; now < end && tree.find(fork->hash) == nullptr;) {
    run(5ms);
    while (relay.on_the_way.size() > 1) relay.on_the_way.erase(std::prev(relay.on_the_way.end()));
  }
  EXPECT_NE(tree.find(fork->hash), nullptr);
  constexpr size_t kPages = 221 / 14 + 1;
  EXPECT_LT(relay.asked, 2 * kPages);
}

// It passes on two relays' holdings, and those that name the fork arrive first.
TEST_F(Following, AForkThatANeighbourHasNamedStaysSoughtWhenOtherHoldingsFollow) {
  const ledger::Entry* tip = grow(truth, truth.root(), 3);
  const ledger::Entry* side = grow(truth, truth.root(), 2, 1);
  const ledger::Entry* rival = grow(truth, truth.root(), 3, 2);
  tracker.add_branch(*tip);
  wire::Holdings with_side = holdings_at(*tip);
  with_side.sides = {side->hash};
  with_side.side_count = 1;
  add(kNeighbour, truth).has_bodies = false;
  for (const wire::Holdings& first : {with_side, holdings_at(*rival)}) {
    holders.at(kNeighbour).silent = true;
    tracker.on_holdings(kNeighbour, first, {}, now);
    run(100ms);
    announce(kNeighbour, tip);
    holders.at(kNeighbour).silent = false;
    holders.at(kNeighbour).has_bodies = true;
    run(2s);
  }
  for (const ledger::Entry* entry : {side, side->parent, rival, rival->parent})
    EXPECT_TRUE(fetching(entry)) << entry->height;
}

TEST_F(Following, ABlockThatComesByAnotherWayEndsItsDownloads) {
  const ledger::Entry* tip = grow(truth, truth.root(), 2);
  add(0, truth);
  announce(0, tip);
  run(200ms);
  ASSERT_EQ(order().size(), 2U);
  held.insert(tip->hash);
  tracker.poke();
  run(5ms);
  EXPECT_EQ(order(), std::vector{tip->parent->hash});
}

TEST_F(Following, ABlockIsUnavailableOnlyWhenEveryRelayHasHadItsSay) {
  const ledger::Entry* tip = grow(truth, truth.root(), 2);
  add(0, truth).has_bodies = false;
  FakeHolder& late = add(1, truth);
  late.has_bodies = false;
  late.silent = true;
  announce(0, tip);
  announce(1, tip);
  run(5s);
  EXPECT_TRUE(unavailable.empty());
  late.silent = false;
  run(1s);
  EXPECT_EQ(unavailable, std::vector{tip->parent->hash});
}

TEST_F(Following, SiblingsFromALyingRelayAreBoundedAndTheHonestForkIsTaken) {
  const ledger::Entry* first = grow(lies, lies.root(), 1, 1);
  for (uint32_t tag = 2; tag < 100'000; ++tag) grow(lies, lies.root(), 1, tag);
  add(0, lies);
  announce(0, grow(lies, first, 2));
  run(20s);
  EXPECT_LE(tree.size(), HeaderSync::kMostSideHeaders + 10);

  add(1, truth);
  announce(1, grow(truth, truth.root(), 4));
  run(1s);
  EXPECT_EQ(tree.best()->hash, truth.best()->hash);
}

TEST_F(Following, SiblingsThatNobodyHasDoNotHideTheBlocksAboveThem) {
  optional = false;
  const ledger::Entry* first = grow(lies, lies.root(), 1, 1);
  for (uint32_t tag = 2; tag < 2000; ++tag) grow(lies, lies.root(), 1, tag);
  add(0, lies).has_bodies = false;
  add(1, truth);
  announce(0, grow(lies, first, 2));
  run(1s);
  const ledger::Entry* tip = grow(truth, truth.root(), 4);
  announce(1, tip);
  run(4s);
  EXPECT_TRUE(fetching(tip->parent));
  EXPECT_TRUE(unavailable.empty());
}

TEST_F(Following, SiblingsThatAreDescribedAndNeverServedFillOnlyTheirSponsorsWindow) {
  optional = false;
  const ledger::Entry* first = grow(lies, lies.root(), 1, 1);
  for (uint32_t tag = 2; tag < 2000; ++tag) grow(lies, lies.root(), 1, tag);
  add(0, lies, 10ms);
  add(1, truth);
  announce(0, grow(lies, first, 8));  // It has the best tip, too.
  run(1s);
  const ledger::Entry* tip = grow(truth, truth.root(), 4);
  announce(1, tip);
  run(200ms);
  for (; tip->height > 0; tip = tip->parent) EXPECT_TRUE(fetching(tip)) << tip->height;
  EXPECT_LE(fetcher.jobs().size(), 32 + 9 + 4);
}

// An honest neighbour passes on whatever a relay has signed, so its window is no protection.
TEST_F(Following, SiblingsThatNeighboursPassOnDoNotHideTheBestChain) {
  optional = false;
  add(kNeighbour, lies, 10ms);
  add(kNeighbour + 1, truth);
  for (uint32_t tag = 1; tag < 600; ++tag) {
    const ledger::Entry* sibling = grow(lies, lies.root(), 1, tag);
    for (const HolderId id : {kNeighbour, kNeighbour + 1}) announce(id, sibling);
    run(5ms);
  }
  const ledger::Entry* tip = grow(truth, truth.root(), 4);
  announce(kNeighbour + 1, tip);
  run(1s);
  for (; tip->height > 0; tip = tip->parent) EXPECT_TRUE(fetching(tip)) << tip->height;
}

// Each would cost a buffer of the size that it states.
TEST_F(Following, SiblingsThatAreAnnouncedAsTipsStartOnlySoManyDownloads) {
  add(0, lies);
  run(5ms);
  for (uint32_t tag = 1; tag < 600; ++tag) announce(0, grow(lies, lies.root(), 1, tag));
  run(1s);
  EXPECT_LE(fetcher.jobs().size(), 32 + 1);
}

// Each would cost a buffer of the size that it states.
TEST_F(Following, DescriptionsThatWereNotAskedForStartNoDownloads) {
  const ledger::Entry* tip = grow(truth, truth.root(), 2);
  add(0, truth);
  announce(0, tip);
  run(100ms);
  const size_t downloads = fetcher.jobs().size();
  wire::BlockInfo info = info_of(*tip->parent);
  ++info.body_bytes;
  tracker.on_description(0, {tip->parent->hash, true, 1, info}, now);
  EXPECT_TRUE(fetching(tip->parent));
  EXPECT_EQ(fetcher.jobs().size(), downloads);
}

TEST_F(Following, ARelaysChangingDescriptionsEndNoOthersDownload) {
  const ledger::Entry* tip = grow(truth, truth.root(), 1);
  for (const HolderId id : {0, 1}) add(id, truth);
  run(5ms);
  announce(0, tip);
  const Download* first = fetcher.jobs().front().download.get();
  wire::Holdings lie = holdings_at(*tip);
  for (int i = 0; i < 10; ++i) {
    ++lie.tip.body_bytes;
    tracker.on_holdings(1, lie, {}, now += 1ms);
  }
  ASSERT_EQ(fetcher.jobs().size(), 2);
  EXPECT_EQ(fetcher.jobs().front().download.get(), first);
  EXPECT_EQ(first->info(), info_of(*tip));
}

TEST_F(Following, ANeighbourThatComesAgainGetsNoNewAllowance) {
  const ledger::Entry* tip = grow(truth, truth.root(), 3);
  for (uint32_t tag = 1; tag < 20'000; ++tag) grow(lies, lies.root(), 1, tag);
  for (HolderId id = kNeighbour; id < kNeighbour + 5; ++id) {
    add(id, lies);
    announce(id, tip);
    run(2s);
    tracker.remove_neighbour(id);
    holders.erase(id);
  }
  EXPECT_GE(tree.size(), HeaderSync::kMostSideHeaders);
  EXPECT_LE(tree.size(), HeaderSync::kMostSideHeaders + 10);
}

TEST_F(Following, ARivalWaitsBehindTheTipUntilItsChildComes) {
  lowest_wanted = 2;
  const ledger::Entry* parent = grow(truth, truth.root(), 1);
  const ledger::Entry* first = grow(truth, parent, 1, 1);
  const ledger::Entry* rival = grow(truth, parent, 1, 2);
  add(0, truth);
  add(1, truth);
  announce(0, first);
  run(200ms);
  announce(1, rival);
  run(10ms);
  ASSERT_EQ(order(), (std::vector{first->hash, rival->hash}));

  const ledger::Entry* child = grow(truth, rival, 1);
  announce(1, child);
  run(10ms);
  EXPECT_EQ(order(), (std::vector{rival->hash, child->hash, first->hash}));
}

TEST_F(Following, AClientThatHasJustStartedTakesTheNewestBlockFirst) {
  const ledger::Entry* tip = grow(truth, truth.root(), 2);
  add(0, truth);
  add(1, truth);
  announce(0, tip->parent);
  run(10ms);
  announce(1, tip);
  run(10ms);
  EXPECT_EQ(order(), (std::vector{tip->hash, tip->parent->hash}));
}

TEST_F(Following, ALongChainIsReadFromOneRelayWithManyRepliesInFlight) {
  const ledger::Entry* tip = truth.root();
  for (uint32_t i = 1; i <= 300; ++i) {
    grow(truth, tip, 1, i);
    tip = grow(truth, tip, 100);
  }
  lowest_wanted = tip->height;
  for (HolderId id = 0; id < 8; ++id) {
    add(id, truth, 200ms).lost_per_mille = 2;
    announce(id, tip);
  }
  run(5s);  // One reply at a time would take 18 s.
  EXPECT_TRUE(fetching(tip));
  size_t datagrams = 0;
  for (const auto& [id, holder] : holders) datagrams += holder.answered;
  EXPECT_LT(datagrams, truth.size() / 14 * 3 / 2);
}

}  // namespace
}  // namespace tessera::transfer
