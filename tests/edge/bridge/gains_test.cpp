// What a bridge records of each block.
#include "bridge/gain_log.h"
#include "bridge/own_blocks.h"
#include "runner/chains.h"
#include "support/scratch.h"

namespace tessera::bridge {
namespace {

using testing::ElementsAre;

class Gains : public testing::Test {
 protected:
  const ledger::Entry& add(const ledger::BlockPtr& block) {
    tree.add(block->header(), WallTime::max());
    return *tree.find(block->hash());
  }
  void validate(size_t number, Way way = Way::relay) {
    arrivals.on_validated(add(chain[number]), way, now, {});
  }
  void announce(size_t number) { arrivals.on_other_peer(chain[number]->hash(), true, now, {}); }
  void wait(Duration time) { arrivals.advance(nodes, now += time); }

  miner::Miner miner = small_miner();
  std::vector<ledger::BlockPtr> chain = miner.prefix();
  ledger::HeaderTree tree{kRegtest};
  Instant now{1h};
  Arrivals::Nodes nodes{.rpc_only = {"a"}};
  std::vector<Duration> leads;
  Arrivals arrivals{[this](Duration lead) { leads.push_back(lead); }};
};

TEST_F(Gains, TheLeadIsMeasuredOnlyAgainstAnotherPeersCopy) {
  announce(0);
  wait(300ms);
  validate(0);
  wait(2s);

  validate(1, Way::neighbours);
  wait(20s);
  announce(1);
  wait(2s);

  // The node announces what it has just taken, before it answers the call.
  validate(2);
  announce(2);
  wait(250ms);
  arrivals.on_taken(chain[2]->hash(), "a", true);
  announce(9);  // No relay ever validates it.
  wait(2s);

  EXPECT_THAT(leads, ElementsAre(-300ms, 20s));
  EXPECT_EQ(arrivals.totals().bridge_first, 1);
  EXPECT_EQ(arrivals.totals().other_peer_first, 2);
  std::vector<Way> ways;
  for (const Arrivals::Block& block : arrivals.recent(10)) ways.push_back(block.way);
  EXPECT_THAT(ways, ElementsAre(Way::relay, Way::neighbours, Way::node));
}

TEST_F(Gains, TheBridgeWasFirstOnlyIfEveryNodeTookTheBlockFromIt) {
  size_t number = 0;
  // Those that did not take it say that they had it.
  const auto first = [&](const std::vector<std::string>& takers) {
    const ledger::Hash block = chain[number]->hash();
    validate(number++);
    for (const std::string& node : takers) {
      arrivals.on_taken(block, node, node != "peer");
      wait(100ms);
    }
    arrivals.on_had_before(block, now);
    wait(2s);
    return arrivals.recent(1).at(0).bridge_first;
  };
  nodes = {.rpc_only = {"a", "b"}};
  EXPECT_EQ(first({"a", "b"}), true);
  EXPECT_EQ(first({"b"}), std::nullopt);
  EXPECT_EQ(first({}), false);
  nodes = {.peers = {"peer"}, .rpc_only = {"a"}};
  EXPECT_EQ(first({"peer"}), std::nullopt);
  nodes = {.peers = {"peer"}, .rpc_only = {"b"}, .rpc_of_peers = {"a"}};
  EXPECT_EQ(first({"peer", "b"}), true);
  EXPECT_EQ(first({"a", "b"}), true);
  EXPECT_EQ(first({"peer", "a"}), std::nullopt);
  EXPECT_EQ(arrivals.totals().unknown_first, 3);
}

TEST_F(Gains, AfterACallOnlyTheNodesAnswerShowsThatAnotherPeerWasFirst) {
  for (size_t number = 0; number < 3; ++number) {
    validate(number);
    arrivals.on_call(chain[number]->hash());
    announce(number);
  }
  wait(5s);
  EXPECT_EQ(arrivals.totals().other_peer_first, 0);

  arrivals.on_taken(chain[0]->hash(), "a", true);
  arrivals.on_needless_call(chain[1]->hash());
  // The first call got no answer, or left an orphan.
  arrivals.on_call(chain[2]->hash());
  arrivals.on_needless_call(chain[2]->hash());
  wait(5s);
  EXPECT_EQ(arrivals.totals().bridge_first, 1);
  EXPECT_EQ(arrivals.totals().other_peer_first, 1);
  EXPECT_EQ(leads.size(), 1);
}

TEST_F(Gains, AFirstCallThatIsNeedlessShowsThatAnotherPeerWasFirst) {
  nodes = {.peers = {"peer"}, .rpc_of_peers = {"a"}};
  arrivals.on_validated(add(chain[0]), Way::relay, now, {}, false);
  validate(1);
  validate(2);
  for (size_t number = 0; number < 3; ++number) {
    arrivals.on_call(chain[number]->hash());  // A spare node never answers.
    arrivals.on_had_before(chain[number]->hash(), now);
  }
  arrivals.on_taken(chain[2]->hash(), "peer", false);
  wait(2s);
  EXPECT_EQ(arrivals.totals().other_peer_first, 1);
  EXPECT_EQ(arrivals.totals().bridge_first, 1);
}

TEST(GainLogs, ADayIsDeletedOnlyIfClockAndChainBothCallItOld) {
  const Scratch state;
  const auto heights_after = [&](uint8_t name, int day, ledger::Height height) {
    const WallTime time(std::chrono::days(10'000 + day));
    GainLog(state / "").add({{{name}}, time, height, 86'400});
    std::vector<ledger::Height> heights;
    for (const Gain& each : GainLog::read(state / "", {})) heights.push_back(each.height.value());
    return heights;
  };
  EXPECT_THAT(heights_after(1, 0, 1), ElementsAre(1));
  EXPECT_THAT(heights_after(2, 400, 2), ElementsAre(1, 2));
  EXPECT_THAT(heights_after(3, 90, 92), ElementsAre(1, 92, 2));
  EXPECT_THAT(heights_after(4, 91, 93), ElementsAre(92, 93, 2));
}

TEST_F(Gains, AReorganisationTurnsAWinIntoALoss) {
  ChainView view(*tree.root());
  for (const auto& block : chain) view.set_tip(add(block));
  const ledger::Hash fork = miner.tip();
  const ledger::BlockPtr own = miner.mine().block;
  OwnBlocks blocks;
  const auto counts = [&] {
    blocks.review(view);
    return std::pair(blocks.count(Way::pool, Outcome::won), blocks.count(Way::pool, Outcome::lost));
  };
  blocks.on_submitting(*own, Way::pool, {});
  blocks.on_saved(own->hash(), 20ms);
  EXPECT_THAT(counts(), testing::Pair(0, 0));
  view.set_tip(add(own));
  EXPECT_THAT(counts(), testing::Pair(1, 0));
  for (const auto& rival : mine_chain(miner, 2, {.parent = fork, .bytes = 2000}))
    view.set_tip(add(rival));
  EXPECT_THAT(counts(), testing::Pair(0, 1));
}

}  // namespace
}  // namespace tessera::bridge
