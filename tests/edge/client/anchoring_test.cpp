#include "client/chain/anchoring.h"

#include <gmock/gmock.h>

#include <deque>

#include "client/timers.h"
#include "transfer/header_chains.h"

namespace tessera::client {
namespace {

using ledger::Entry;
using ledger::HeaderTree;
using ledger::Height;
using testing::ElementsAre;
using transfer::grow;
using transfer::HolderId;

constexpr uint32_t kSpacing = 30;
const ledger::ChainParams kChain = ledger::ChainParams::regtest();

// The parts of a client that follow the chain. A block counts as fetched once it is described.
struct Follower final : transfer::Fetcher::Owner, transfer::Tracker::Owner, Listener {
  Follower(Options its_options, const HeaderTree& its_truth)
      : truth(its_truth), options(std::move(its_options)) {}

  void announce(HolderId id, const wire::Holdings& holdings) {
    said[id] = holdings;
    tracker.on_holdings(id, holdings, {}, now);
  }
  void step(WallTime wall) {
    tracker.advance(now, wall);
    anchoring.advance(now, wall);
    if (now >= Instant() + kReviewPeriod * reviews) anchoring.review(reviews++, now);
    while (gets_blocks && !fetcher.jobs().empty()) {
      const Entry& entry = *tree.find(fetcher.jobs().front().download->hash());
      fetcher.cancel_if([&](const auto& job) { return job.download->hash() == entry.hash; });
      if (wants(entry)) delivered.push_back(entry.hash);
      progress.on_held(entry, now);
      tracker.poke();
    }
    for (const Entry* entry : progress.take_wanted()) tracker.want(*entry);
    progress.advance(now);
    progress.check();
  }

  void on_download_ended(const transfer::Fetcher::Job& /*job*/, Instant /*now*/) override {}
  bool wants(const Entry& entry) const override {
    return progress.lacks(entry) || progress.seeks(entry);
  }
  void on_header(const Entry& /*entry*/) override {}
  void on_tip_heard(const Entry& entry, Instant /*now*/) override { progress.on_tip_heard(entry); }
  void on_unavailable(const Entry& entry, bool /*gone*/) override {
    progress.on_unavailable(entry);
  }
  void on_unavailable(const Entry& /*entry*/) override {}
  bool is_far(Height height) const override { return anchoring.is_far(height); }
  void on_unexplained(HolderId id, const wire::Holdings& holdings, bool stranded,
                      Instant at) override {
    anchoring.on_unexplained(id, holdings, stranded, at);
  }
  bool awaits_checkpoint(HolderId id) const override { return anchoring.awaits_checkpoint(id); }
  void on_chain_page(HolderId id, const wire::Headers& page) override {
    anchoring.on_page(id, page);
  }
  void on_tip(const Entry& entry) override {
    EXPECT_GT(entry.work, std::exchange(tip_work, entry.work));
    expect_true(entry);
  }
  void expect_true(const Entry& entry) const {
    const Entry* real = truth.find(entry.hash);
    ASSERT_NE(real, nullptr) << "a block of no known chain";
    EXPECT_EQ(entry.height, real->height);
    EXPECT_EQ(entry.work, real->work);
  }
  void on_root(const Entry& root, const Entry& tip) override {
    expect_true(root);
    const bool held = std::ranges::count(delivered, tip.hash) > 0 || options.memory.tip == tip.hash;
    EXPECT_TRUE(&tip == &root || held) << "an old root became the tip";
  }
  void on_gap(Height first, Height last) override { gaps.emplace_back(first, last); }

  const HeaderTree& truth;
  Options options;
  HeaderTree tree = options.headers ? HeaderTree(options.headers)
                    : options.roster->snapshot
                        ? HeaderTree(kChain, options.roster->snapshot->anchor)
                        : HeaderTree(kChain);
  transfer::Assembler assembler{nullptr};
  transfer::Fetcher fetcher{assembler, *this, false};
  transfer::Tracker tracker{tree, fetcher, *this, false};
  Progress progress{tree, options, *this};
  Anchoring anchoring{tree, options, tracker, progress, [this](const HeaderTree& /*old*/, Instant) {
                        tracker.on_tree_replaced();
                        if (!is_told_again) return;
                        for (const auto& [id, holdings] : std::map(said)) announce(id, holdings);
                      }};
  std::map<HolderId, wire::Holdings> said;
  bool gets_blocks = true;
  bool is_told_again = true;  // As by relays, and not by neighbours.
  std::vector<ledger::Hash> delivered;
  std::vector<std::pair<Height, Height>> gaps;
  ledger::Work tip_work;
  Instant now;
  uint64_t reviews = 0;
};

class Anchors : public testing::Test {
 protected:
  static constexpr Height kLength = 40'000;

  Anchors() {
    grow(truth, truth.root(), kLength, 0, kSpacing);
    set_relays(3);
  }

  void set_relays(uint8_t count) {
    roster.relays.clear();
    for (uint8_t id = 0; id < count; ++id) roster.relays.push_back({id, {key_of(id).public_key()}});
  }
  static wire::SecretKey key_of(uint8_t id) { return wire::SecretKey(wire::Seed{id}); }
  // Signed by the relays from 0 up, as a holder with this roster would keep it.
  wire::Certificate certify(const ledger::Anchor& anchor, uint8_t signers = 2) const {
    wire::Certificate certificate;
    for (uint8_t id = 0; id < signers; ++id) {
      certificate.add({anchor, {wire::vote_for(anchor, id, kChain, key_of(id))}}, roster);
    }
    return certificate;
  }
  wire::Certificate newest_of(const HeaderTree& tree, size_t signers) const {
    const Entry* entry =
        HeaderTree::ancestor(tree.best(), wire::checkpoint_height(tree.best()->height));
    return entry != nullptr ? certify(tree.anchor_at(entry), signers) : wire::Certificate();
  }

  const Entry* at(Height height) const { return HeaderTree::ancestor(truth.best(), height); }
  // The true chain from `root` to `tip`, under an anchor that `forge` may alter.
  HeaderTree& copy(Height root, Height tip,
                   const std::function<void(ledger::Anchor&)>& forge = {}) {
    ledger::Anchor anchor = truth.anchor_at(at(root));
    if (forge) forge(anchor);
    HeaderTree& tree = trees.emplace_back(kChain, anchor);
    for (Height height = root + 1; height <= tip; ++height) {
      tree.add_checked(at(height)->header, at(height)->hash);
    }
    return tree;
  }
  void start(Options options = {}) {
    options.roster = std::make_shared<wire::Roster>(roster);
    client.emplace(std::move(options), truth);
    client->step(wall);
  }
  // As a client that has had the chain up to `height`.
  void resume_at(Height height) {
    start({.headers = std::make_shared<HeaderTree>(std::move(copy(0, height))),
           .memory = {.tip = at(height)->hash}});
  }
  transfer::FakeHolder& join(HolderId id, const HeaderTree& tree, size_t signers = 2) {
    transfer::FakeHolder& holder = holders.try_emplace(id, tree, 100ms).first->second;
    if (transfer::is_relay(id)) {
      relays[static_cast<wire::RelayId>(id)] = {holder.source};
      client->tracker.set_relays(relays);
    } else {
      client->tracker.add_neighbour(id, {holder.source});
    }
    holder.certificate = newest_of(tree, signers);
    holder.lowest_block = tree.root()->height + 1;
    client->announce(id, transfer::holdings_at(*tree.best()));
    return holder;
  }
  bool run_until(const std::function<bool()>& done, Duration limit) {
    for (const Instant end = client->now + limit; client->now < end; client->now += 10ms) {
      client->step(wall);
      if (done()) return true;
      for (auto& entry : holders) exchange(entry.first, entry.second);
    }
    return false;
  }
  void exchange(HolderId id, transfer::FakeHolder& holder) {
    const Instant now = client->now;
    holder.exchange(
        now, [&](const wire::Headers& page) { client->tracker.on_headers(id, page, now); },
        [&](const wire::Votes& votes) { client->anchoring.on_votes(id, votes, now); },
        [&](const wire::ChainAnchor& anchor) { client->anchoring.on_anchor(id, anchor, now); },
        [&](const wire::Description& answer) { client->tracker.on_description(id, answer, now); });
  }
  void run_for(Duration span) {
    run_until([] { return false; }, span);
  }
  bool reaches(const Entry* tip, Duration limit) {
    return run_until([&] { return client->progress.tip().hash == tip->hash; }, limit);
  }
  void expect_delivered(Height first, Height last) {
    run_until([&] { return client->delivered.size() > last - first; }, 60s);
    run_for(1s);
    std::vector<ledger::Hash> expected;
    for (Height height = first; height <= last; ++height) expected.push_back(at(height)->hash);
    std::ranges::sort(expected);
    std::ranges::sort(client->delivered);
    EXPECT_TRUE(client->delivered == expected) << client->delivered.size() << " were delivered";
  }

  HeaderTree truth{kChain};
  const WallTime wall{std::chrono::seconds(kChain.genesis.time + kLength * kSpacing)};
  wire::Roster roster{.chain = kChain};
  std::deque<HeaderTree> trees;
  std::map<HolderId, transfer::FakeHolder> holders;
  std::map<wire::RelayId, std::vector<transfer::SourcePtr>> relays;
  std::optional<Follower> client;
};

void inflate(ledger::Anchor& anchor) { anchor.work.words[2] = 1; }

TEST_F(Anchors, ANewClientHasTheTipInOneRoundTripAndReadsNothingOlder) {
  start();
  const transfer::FakeHolder& relay = join(0, truth);
  ASSERT_TRUE(reaches(truth.best(), 150ms));
  expect_delivered(kLength, kLength);
  EXPECT_LE(client->tree.size(), wire::kCheckpointDepth + wire::kCheckpointInterval);
  EXPECT_EQ(relay.asked, 1);
}

TEST_F(Anchors, TheLargestRostersCertificateComesInSeveralDatagrams) {
  set_relays(wire::kMaxRelays);
  start();
  join(0, truth, 33).lost_per_mille = 100;
  EXPECT_TRUE(reaches(truth.best(), 5s));
  EXPECT_GT(client->tree.root()->height, 0);
}

TEST_F(Anchors, AClientThatKeepsRunningForgetsOldHeadersAndMissesNoBlock) {
  static constexpr Height kKept = 300;
  start({.kept_heights = kKept});
  HeaderTree& chain = copy(0, 100);
  join(0, chain).lost_per_mille = 10;
  ASSERT_TRUE(reaches(chain.best(), 1s));
  for (Height height = 101; height <= 3000; ++height) {
    chain.add_checked(at(height)->header, at(height)->hash);
    if (height % 50 != 0) continue;
    client->announce(0, transfer::holdings_at(*chain.best()));
    ASSERT_TRUE(reaches(chain.best(), 5s));
    ASSERT_THAT(client->tree.size(),
                testing::AllOf(testing::Gt(std::min(height, kKept)), testing::Le(2 * kKept + 101)));
  }
  expect_delivered(100, 3000);

  // A fork below all that it has kept is found too.
  ASSERT_GT(client->tree.root()->height, 2001);
  client->delivered.clear();
  grow(truth, at(2000), 1001, 1, kSpacing);
  const Entry* rival = grow(chain, HeaderTree::ancestor(chain.best(), 2000), 1001, 1, kSpacing);
  client->announce(0, transfer::holdings_at(*rival));
  EXPECT_TRUE(reaches(rival, 10s));
  run_for(20s);
  std::vector<ledger::Hash> expected;
  for (; rival->height > 2000; rival = rival->parent) expected.push_back(rival->hash);
  EXPECT_THAT(client->delivered, testing::UnorderedElementsAreArray(expected));
}

TEST_F(Anchors, ForgettingOldHeadersKeepsATipThatNobodyTellsOfAgain) {
  start({.kept_heights = 300});
  HeaderTree& chain = copy(0, 100);
  join(0, chain);
  ASSERT_TRUE(reaches(chain.best(), 1s));
  client->is_told_again = false;
  for (Height height = 101; height <= 600; ++height) {
    chain.add_checked(at(height)->header, at(height)->hash);
    if (height % 50 != 0) continue;
    client->announce(0, transfer::holdings_at(*chain.best()));
    ASSERT_TRUE(reaches(chain.best(), 5s));
  }
  run_for(100ms);
  ASSERT_GT(client->tree.root()->height, 0);
  EXPECT_EQ(client->tracker.best_tip().height, 600);
}

TEST_F(Anchors, WithoutACertificateTheChainIsReadFromTheGenesisBlock) {
  for (const bool released : {false, true}) {
    holders.clear();
    start();
    transfer::FakeHolder& relay = join(0, truth, 0);
    if (released) relay.certificate.reset();
    EXPECT_TRUE(reaches(truth.best(), released ? 12s : 10s));
    EXPECT_EQ(client->tree.root()->height, 0);
  }
}

TEST_F(Anchors, WithoutACertificateTheRostersSnapshotShortensTheReading) {
  roster.snapshot = {truth.anchor_at(at(kLength - 1000))};
  start();
  const transfer::FakeHolder& relay = join(0, truth, 0);
  EXPECT_TRUE(reaches(truth.best(), 1s));
  run_for(30s);
  EXPECT_LT(relay.answered, 100);
}

TEST_F(Anchors, ACertificateThatTurnsUpEndsTheReading) {
  start();
  transfer::FakeHolder& relay = join(0, truth, 0);
  relay.source->link = std::make_shared<transfer::Line>(20'000);
  run_for(2s);
  ASSERT_GT(client->tree.size(), 300);
  relay.certificate = newest_of(truth, 2);
  EXPECT_TRUE(reaches(truth.best(), 2s));
}

// Follower::expect_true judges every tip and root of these.
TEST_F(Anchors, HalfOfTheRelaysCannotMakeAFalseAnchorCount) {
  set_relays(4);
  const std::array<std::function<void(ledger::Anchor&)>, 2> forgeries{
      inflate, [](ledger::Anchor& anchor) { anchor.height += 7; }};
  for (const auto& forge : forgeries) {
    holders.clear();
    relays.clear();
    start();
    join(0, copy(kLength - 20'000, kLength, forge), 2);
    EXPECT_FALSE(reaches(truth.best(), 15s));
    join(1, truth, 3);
    EXPECT_TRUE(reaches(truth.best(), 500ms));
  }
}

TEST_F(Anchors, SignaturesOfKeysThatTheRosterHasDroppedDoNotCount) {
  HeaderTree& lies = copy(kLength - 2000, kLength, inflate);
  const wire::Certificate stolen = newest_of(lies, 2);
  roster.relays[1].keys = {key_of(9).public_key()};
  start();
  join(0, lies).certificate = stolen;
  EXPECT_FALSE(reaches(truth.best(), 15s));
}

TEST_F(Anchors, OneFakeBlockOfTheNearestRelayDoesNotDelayTheTip) {
  ledger::Anchor made_up = truth.anchor_at(at(5));
  made_up.header.parent = {};
  made_up.height = 5'000'000;
  inflate(made_up);
  HeaderTree& lies = trees.emplace_back(kChain, made_up);
  grow(lies, lies.root(), 200);
  start();
  join(0, lies, 1);
  join(1, truth);
  EXPECT_TRUE(reaches(truth.best(), 500ms));
  run_for(30s);
  expect_delivered(kLength, kLength);
}

TEST_F(Anchors, AnOldCertificateWithAnOldTipDoesNotPinTheTipAndNoBlockAboveItIsSkipped) {
  start();
  HeaderTree& old = copy(0, kLength - 2000);
  join(0, old);
  ASSERT_TRUE(reaches(old.best(), 1s));
  join(1, truth);
  EXPECT_TRUE(reaches(truth.best(), 2500ms));  // Two seconds of that are for its ancestors.
  expect_delivered(kLength - 2000, kLength);
}

TEST_F(Anchors, AnOldTipOfWhichNoBlockHasComeMakesNothingOwed) {
  start();
  client->gets_blocks = false;
  join(0, copy(0, 5000));
  ASSERT_TRUE(run_until([&] { return client->tracker.best_tip().height == 5000; }, 1s));
  join(1, truth);
  ASSERT_TRUE(run_until([&] { return client->tracker.best_tip().height == kLength; }, 500ms));
  client->gets_blocks = true;
  EXPECT_TRUE(reaches(truth.best(), 100ms));
  expect_delivered(kLength, kLength);
}

TEST_F(Anchors, AnOldChainWithAFalseClaimOfWorkDoesNotPinTheTip) {
  start();
  HeaderTree& lies = copy(kLength - 5000, kLength - 300, inflate);
  grow(lies, lies.best(), 1, 1, 300 * kSpacing);  // One block of its own, to look new.
  join(0, lies, 1);
  run_for(1s);
  join(1, truth);
  EXPECT_TRUE(reaches(truth.best(), 2s));
}

TEST_F(Anchors, ALiarThatComesSecondChangesNothing) {
  start();
  join(1, truth).lists_from = kLength - 1000;
  ASSERT_TRUE(reaches(truth.best(), 1s));
  const Entry* tip = &client->progress.tip();
  join(0, copy(kLength - 5000, kLength - 1000, inflate), 1);
  run_for(40s);
  EXPECT_EQ(&client->progress.tip(), tip);
}

TEST_F(Anchors, NoClaimDisplacesATip) {
  resume_at(kLength);
  HeaderTree& lies = copy(kLength - 2000, kLength - 1000, [](ledger::Anchor& anchor) {
    inflate(anchor);
    anchor.height += 1'000'000;
  });
  grow(lies, lies.best(), 500, 1, kSpacing);
  join(0, lies, 1);
  run_for(30s);
  EXPECT_EQ(client->progress.tip().hash, truth.best()->hash);
  EXPECT_EQ(client->tree.root()->height, 0);
}

TEST_F(Anchors, AForkBelowTheCheckpointIsTakenAtOnceWithTheNewCertificate) {
  start();
  join(0, truth);
  ASSERT_TRUE(reaches(truth.best(), 1s));
  run_for(11s);
  ASSERT_GT(client->tree.root()->height, kLength - 199);
  client->delivered.clear();
  grow(truth, at(kLength - 200), 201, 1, kSpacing);
  join(0, truth);
  EXPECT_TRUE(reaches(truth.best(), 2600ms));  // Two seconds of that are for its ancestors.
  expect_delivered(kLength - 199, kLength + 1);
}

TEST_F(Anchors, IfNobodyHasTheReplacedBranchAllThatMayBeNewIsDelivered) {
  start();
  join(0, truth);
  ASSERT_TRUE(reaches(truth.best(), 1s));
  const Height root = client->tree.root()->height;
  client->delivered.clear();
  grow(truth, at(kLength - 200), 201, 1, kSpacing);
  holders.at(0).tree = &copy(0, kLength + 1);
  join(0, *holders.at(0).tree);
  expect_delivered(root - Deliveries::kDeepestFork, kLength + 1);
}

TEST_F(Anchors, OthersCannotHaveTheTreeCopiedForEachOlderHeader) {
  start();
  join(0, truth);
  ASSERT_TRUE(reaches(truth.best(), 1s));
  for (int read = 0; read < 2; ++read) {
    const Height root = client->tree.root()->height;
    client->anchoring.reach_back_for_others(root - 1);
    ASSERT_TRUE(run_until([&] { return client->tree.root()->height < root; }, 60s));
  }
  EXPECT_EQ(client->tree.root()->height, 0);
}

TEST_F(Anchors, ANeighboursOlderWordDoesNotHideAForkBelowTheCheckpoint) {
  constexpr HolderId kNeighbour = wire::kMaxRelays;
  start();
  join(kNeighbour, truth);
  ASSERT_TRUE(reaches(truth.best(), 5s));
  grow(truth, at(kLength - 200), 201, 1, kSpacing);
  for (int round = 0; round < 12; ++round) {
    join(kNeighbour, truth);
    client->announce(kNeighbour, transfer::holdings_at(*truth.best()->parent));
    run_for(400ms);
  }
  EXPECT_EQ(client->tree.best()->hash, truth.best()->hash);
}

// The relay is cut off from the majority, and has never seen the branch of the client's root.
TEST_F(Anchors, AForkBelowTheCheckpointIsTakenFromOneRelayWithoutACertificate) {
  start();
  join(0, copy(kLength - 1000, kLength));
  ASSERT_TRUE(reaches(truth.best(), 1s));
  HeaderTree& minority = copy(0, kLength - 200);
  grow(truth, at(kLength - 200), 201, 1, kSpacing);
  grow(minority, minority.best(), 201, 1, kSpacing);
  // A liar that came first, and never answers about older headers, only takes its turns.
  join(1, copy(kLength - 2000, kLength - 1000, inflate), 1).lists_from = UINT32_MAX;
  join(2, minority, 0);
  EXPECT_TRUE(reaches(truth.best(), 25s));
}

TEST_F(Anchors, AForkOfAnyDepthIsTakenAndAllItsBlocksAreDelivered) {
  constexpr Height kFork = kLength - 5000;
  resume_at(kLength);
  grow(truth, at(kFork), 5001, 1, kSpacing - 1);
  join(0, truth);
  EXPECT_TRUE(reaches(truth.best(), 20s));
  expect_delivered(kFork + 1, kLength + 1);
}

TEST_F(Anchors, AClientFarBehindGetsTheTipFirstAndThenAllThatItMissed) {
  truth = std::move(copy(0, 3000));
  resume_at(20);
  join(0, truth);
  EXPECT_TRUE(reaches(truth.best(), 2500ms));
  expect_delivered(21, 3000);
  EXPECT_TRUE(client->gaps.empty());
}

TEST_F(Anchors, AClientWhoseTipLostWhileItWasAwayGetsTheBlocksThatReplacedIt) {
  for (const Height depth : {1, 300}) {
    HeaderTree& lost = copy(0, kLength - 1000 - depth);
    const ledger::Hash tip = grow(lost, lost.best(), depth, 1, kSpacing)->hash;
    holders.clear();
    start({.headers = std::make_shared<HeaderTree>(std::move(lost)), .memory = {.tip = tip}});
    join(0, truth);
    expect_delivered(kLength - 999 - depth, kLength);
  }
}

TEST_F(Anchors, ARestartBeforeTheForkIsFoundSkipsAndRepeatsNothing) {
  HeaderTree& lost = copy(0, kLength - 1003);
  const ledger::Hash tip = grow(lost, lost.best(), 3, 1, kSpacing)->hash;
  start({.headers = std::make_shared<HeaderTree>(std::move(lost)), .memory = {.tip = tip}});
  join(0, truth).lists_from = kLength - 200;
  ASSERT_TRUE(reaches(truth.best(), 3s));
  Options options{.headers = std::make_shared<HeaderTree>(
                      std::move(copy(client->tree.root()->height, kLength)))};
  client->progress.save(options.memory);
  std::vector<ledger::Hash> delivered = client->delivered;
  holders.clear();
  start(std::move(options));
  client->delivered = std::move(delivered);
  join(0, truth);
  expect_delivered(kLength - 1002, kLength);
}

TEST_F(Anchors, ARecordThatIsOlderThanTheHeadersStillFindsAForkOfAnyDepth) {
  for (const Height depth : {3, 101, 900}) {
    HeaderTree& lost = copy(kLength - 4000, kLength - 1000 - depth);
    const ledger::Hash tip = grow(lost, lost.best(), depth, 1, kSpacing)->hash;
    holders.clear();
    start({.headers = std::make_shared<HeaderTree>(std::move(lost)), .memory = {.tip = tip}});
    Options options{.headers =
                        std::make_shared<HeaderTree>(std::move(copy(kLength - 150, kLength)))};
    client->progress.save(options.memory);
    start(std::move(options));
    join(0, truth);
    ASSERT_TRUE(run_until([&] { return client->progress.owes_nothing(); }, 60s));
    for (Height height = kLength - 999 - depth; height <= kLength; ++height)
      ASSERT_THAT(client->delivered, testing::Contains(at(height)->hash)) << height;
    EXPECT_LE(client->delivered.size(), 1000 + depth + depth / 4);
  }
}

TEST_F(Anchors, AGapIsFilledWhenARelayHasItsBlocksAfterARestartToo) {
  start({.history = 1000});
  join(0, copy(kLength - 700, kLength)).lowest_block = kLength - 300;
  expect_delivered(kLength - 300, kLength);
  ASSERT_EQ(client->gaps.size(), 2);
  Options options{.headers = std::make_shared<HeaderTree>(std::move(copy(kLength - 200, kLength))),
                  .memory = {.tip = truth.best()->hash}};
  client->progress.save(options.memory);
  holders.clear();
  start(std::move(options));
  join(0, truth);
  expect_delivered(kLength - 1000, kLength - 301);
  EXPECT_TRUE(client->progress.record().values().gaps.empty());
}

TEST_F(Anchors, ARelayThatKeepsClaimingTheBlocksOfAGapReopensItEverMoreRarely) {
  start({.history = 300});
  transfer::FakeHolder& relay = join(0, copy(kLength - 700, kLength));
  relay.lowest_block = kLength - 200;
  expect_delivered(kLength - 200, kLength);
  ASSERT_TRUE(run_until([&] { return client->progress.owes_nothing(); }, 60s));
  // It answers each survey alike, and is surveyed again whenever it has been out of reach.
  const auto reopens = [&] {
    relay.source->usable = false;
    run_for(2s);
    relay.source->usable = true;
    client->anchoring.on_anchor(
        0, {.from = UINT32_MAX, .anchor = {.height = kLength}, .lowest_block = 1}, client->now);
    const bool sought = !client->progress.owes_nothing();
    EXPECT_TRUE(run_until([&] { return client->progress.owes_nothing(); }, 60s));
    return sought;
  };
  std::vector<int> turns;
  for (int turn = 0; turn < 16; ++turn) {
    if (reopens()) turns.push_back(turn);
  }
  EXPECT_THAT(turns, testing::ElementsAre(0, 1, 3, 7, 15));
}

TEST_F(Anchors, ItsOwnOutageMakesNoGapOfHeadersThatARelayHas) {
  start({.history = 2000});
  join(0, copy(kLength - 200, kLength));
  transfer::FakeHolder& archive = join(1, truth);
  archive.silent = true;
  run_for(1s);
  for (const bool up : {false, true}) {
    for (auto& [id, holder] : holders) holder.source->usable = up;
    archive.silent = !up;
    run_for(1min);
  }
  expect_delivered(kLength - 2000, kLength);
  EXPECT_TRUE(client->gaps.empty());
}

TEST_F(Anchors, AStoredClaimIsNotRepeatedAndFetchingResumesWhereItEnded) {
  for (const Height behind : {0, 50}) {
    HeaderTree& claimed = copy(kLength - 175, kLength - behind, [](ledger::Anchor& anchor) {
      inflate(anchor);
      anchor.height += 7;
    });
    Deliveries::Values record = Deliveries::up_to(claimed, *claimed.best()).values();
    record.floor = {};
    holders.clear();
    start({.memory = {.record = Deliveries(record)}});
    EXPECT_FALSE(client->progress.has_tip());
    join(0, truth);
    EXPECT_TRUE(reaches(truth.best(), 1s));
    expect_delivered(kLength + 1 - behind, kLength);
  }
}

TEST_F(Anchors, HistoryComesFromTheRelayThatHasIt) {
  start({.history = 2000});
  join(0, copy(kLength - 200, kLength));
  join(1, truth).silent = true;
  run_for(5s);
  holders.at(1).silent = false;
  expect_delivered(kLength - 2000, kLength);
  EXPECT_TRUE(client->gaps.empty());
}

// The only relay in reach has begun at a snapshot. The neighbour must first get the headers itself.
TEST_F(Anchors, HistoryComesFromANeighbourWhileTheRelayThatHasItIsOutOfReach) {
  start({.history = 2000});
  join(0, copy(kLength - 200, kLength));
  join(1, truth).source->usable = false;
  transfer::FakeHolder& neighbour = join(100, copy(kLength - 200, kLength));
  run_for(5s);
  neighbour.tree = &truth;
  neighbour.lowest_block = 1;
  expect_delivered(kLength - 2000, kLength);
  EXPECT_TRUE(client->gaps.empty());
}

TEST_F(Anchors, ADeadRelayAndANeighbourWithoutTheHistoryOnlyDelayItsGap) {
  start({.history = 2000});
  join(0, copy(kLength - 200, kLength));
  join(1, truth).source->usable = false;
  join(100, copy(kLength - 200, kLength));
  run_for(transfer::Reprieves::kLength);
  EXPECT_TRUE(client->gaps.empty());
  run_for(15s);
  EXPECT_THAT(client->gaps, ElementsAre(std::pair(kLength - 2000, kLength - 200)));
}

TEST_F(Anchors, HistoryThatNoRelayHasIsReportedByHeight) {
  roster.snapshot = {truth.anchor_at(at(kLength - 700))};
  start({.history = 2000});
  join(0, copy(kLength - 700, kLength)).lowest_block = kLength - 300;
  expect_delivered(kLength - 300, kLength);
  EXPECT_THAT(client->gaps, ElementsAre(std::pair(kLength - 2000, kLength - 700),
                                        std::pair(kLength - 699, kLength - 301)));
}

TEST_F(Anchors, ARestartInTheMiddleOfCatchingUpSkipsAndRepeatsNothing) {
  start({.history = 1000});
  join(0, truth);
  ASSERT_TRUE(run_until([&] { return client->delivered.size() > 300; }, 30s));
  Options options{.history = 1000,
                  .headers = std::make_shared<HeaderTree>(std::move(copy(kLength - 200, kLength)))};
  client->progress.save(options.memory);
  std::vector<ledger::Hash> delivered = client->delivered;
  holders.clear();
  start(std::move(options));
  client->delivered = std::move(delivered);
  join(0, truth);
  expect_delivered(kLength - 1000, kLength);
}

TEST_F(Anchors, ANeighbourIsEnough) {
  start();
  join(100, copy(kLength - 160, kLength));
  EXPECT_TRUE(reaches(truth.best(), 1s));
}

TEST_F(Anchors, AServingClientGetsACertificateToHandOn) {
  start({.headers = std::make_shared<HeaderTree>(std::move(copy(0, kLength))),
         .memory = {.tip = truth.best()->hash},
         .serve = Serving{}});
  join(0, truth).certificate = certify(truth.anchor_at(at(1024)));
  const transfer::FakeHolder& honest = join(1, truth);
  run_for(1min);
  EXPECT_EQ(client->anchoring.certificate().anchor().height, wire::checkpoint_height(kLength));
  EXPECT_EQ(honest.answered, 1);
}

TEST_F(Anchors, AServingClientSoonReplacesTheCertificateOfALostBranch) {
  start({.headers = std::make_shared<HeaderTree>(std::move(copy(0, kLength))),
         .memory = {.tip = truth.best()->hash},
         .serve = Serving{}});
  const auto has_one = [&] { return client->anchoring.certificate().is_on(*truth.best()); };
  join(0, truth);
  run_for(20s);
  ASSERT_TRUE(has_one());
  grow(truth, at(kLength - 200), 201, 1, kSpacing);
  transfer::FakeHolder& relay = join(0, truth, 0);  // It is still collecting votes.
  ASSERT_TRUE(reaches(truth.best(), 3s));
  run_for(2s);
  ASSERT_FALSE(has_one());
  relay.certificate = newest_of(truth, 2);
  EXPECT_TRUE(run_until(has_one, kReviewPeriod + 200ms));
  const auto answered = relay.answered;
  run_for(1min);
  EXPECT_EQ(relay.answered, answered);
}

TEST_F(Anchors, WhenNobodyAnswersAllQuestionsTogetherHaveAFixedRate) {
  start({.history = 2000});
  join(0, truth);
  ASSERT_TRUE(run_until([&] { return client->tracker.best_tip().height == kLength; }, 1s));
  grow(truth, truth.best(), 3, 0, kSpacing);
  for (HolderId id = 0; id < 48; ++id) join(id < 8 ? id : 100 + id, truth).silent = true;
  const auto asked = [&] {
    size_t sum = 0;
    for (const auto& [id, holder] : holders) sum += holder.asked;
    return sum;
  };
  run_for(5s);
  const size_t before = asked();
  run_for(30s);
  EXPECT_LE(asked() - before, 30 * transfer::Questions::kProbesPerSecond + 1);
  holders.at(7).silent = false;
  EXPECT_TRUE(reaches(truth.best(), 15s));
}

TEST_F(Anchors, OlderHeadersAreNotReadWhileATipIsOnItsWay) {
  start();
  join(0, truth);
  ASSERT_TRUE(reaches(truth.best(), 1s));
  const Height root = client->tree.root()->height;
  client->gets_blocks = false;
  grow(truth, truth.best(), 1, 0, kSpacing);
  join(0, truth);
  ASSERT_TRUE(run_until([&] { return client->tracker.fetching_tip(client->now); }, 1s));
  client->anchoring.reach_back();
  run_for(4s);
  EXPECT_EQ(client->tree.root()->height, root);
  // One that does not come holds them up no longer than its deadline.
  EXPECT_TRUE(run_until([&] { return client->tree.root()->height == 0; }, 20s));
}

TEST_F(Anchors, ReachingBackKeepsTheTipAndDeliversNothingAgain) {
  start();
  join(0, truth).lowest_block = 77;
  ASSERT_TRUE(reaches(truth.best(), 1s));
  client->anchoring.reach_back();
  EXPECT_TRUE(run_until([&] { return client->tree.root()->height == 0; }, 20s));
  EXPECT_EQ(client->progress.tip().hash, truth.best()->hash);
  EXPECT_EQ(client->anchoring.lowest_block(), 77);
  expect_delivered(kLength, kLength);
}

}  // namespace
}  // namespace tessera::client
