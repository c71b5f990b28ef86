// What a bridge records of each block, and what it says of its node's transactions.
#include <boost/asio/io_context.hpp>

#include "bridge/ahead_sender.h"
#include "bridge/own_blocks.h"
#include "runner/chains.h"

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
  void wait(Duration time) { arrivals.advance(now += time); }

  miner::Miner miner = small_miner();
  std::vector<ledger::BlockPtr> chain = miner.prefix();
  ledger::HeaderTree tree{kRegtest};
  Instant now{1h};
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
  arrivals.on_taken(chain[2]->hash(), true);
  announce(9);  // No relay ever validates it.
  wait(2s);

  EXPECT_THAT(leads, ElementsAre(-300ms, 20s));
  EXPECT_EQ(arrivals.totals().bridge_first, 1);
  EXPECT_EQ(arrivals.totals().other_peer_first, 2);
  std::vector<Way> ways;
  for (const Arrivals::Block& block : arrivals.recent(10)) ways.push_back(block.way);
  EXPECT_THAT(ways, ElementsAre(Way::relay, Way::neighbours, Way::node));
}

TEST_F(Gains, OfSeveralNodesTheFirstToTellDecides) {
  validate(0);
  arrivals.on_had_before(chain[0]->hash(), now);
  arrivals.on_taken(chain[0]->hash(), true);
  wait(2s);
  EXPECT_EQ(arrivals.recent(1).at(0).bridge_first, false);

  validate(1);
  arrivals.on_taken(chain[1]->hash(), true);
  arrivals.on_had_before(chain[1]->hash(), now);
  wait(2s);
  EXPECT_EQ(arrivals.recent(1).at(0).bridge_first, true);
}

TEST_F(Gains, AfterACallOnlyTheNodesAnswerShowsThatAnotherPeerWasFirst) {
  for (size_t number = 0; number < 3; ++number) {
    validate(number);
    arrivals.on_call(chain[number]->hash());
    announce(number);
  }
  wait(5s);
  EXPECT_EQ(arrivals.totals().other_peer_first, 0);

  arrivals.on_taken(chain[0]->hash(), true);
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
  arrivals.on_validated(add(chain[0]), Way::relay, now, {}, false);
  validate(1);
  validate(2);
  for (size_t number = 0; number < 3; ++number) {
    arrivals.on_call(chain[number]->hash());  // A spare node never answers.
    arrivals.on_had_before(chain[number]->hash(), now);
  }
  arrivals.on_taken(chain[2]->hash(), false);
  wait(2s);
  EXPECT_EQ(arrivals.totals().other_peer_first, 1);
  EXPECT_EQ(arrivals.totals().bridge_first, 1);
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

TEST(AheadSender, WhatANodeAnnouncesIsPublicOnlyIfItHasAnotherPeer) {
  using client::Audience;
  const auto audiences = [](const monitor::Response& peers, bool has_rpc = true) {
    const monitor::Server server(*wire::parse_endpoint("127.0.0.1"),
                                 [&](const auto& /*request*/, const auto& reply) { reply(peers); });
    boost::asio::io_context io;
    NodeRpc node({{"127.0.0.1", server.port()}, "/"}, {});
    std::vector<Audience> given;
    AheadSender sender(io.get_executor(), std::vector(has_rpc ? 1 : 0, &node),
                       [&](const auto& /*transactions*/, Audience to) { given.push_back(to); });
    sender.send({nullptr}, false);
    sender.send({nullptr}, true);
    io.run();
    return given;
  };
  const monitor::Response other{200,
                                R"({"result":[{"subver":"/tessera-bridge/"},{"subver":"/a/"}]})"};
  EXPECT_THAT(audiences(other), ElementsAre(Audience::relays, Audience::everyone));
  EXPECT_THAT(audiences(other, false), ElementsAre(Audience::relays, Audience::relays));
  for (
      const monitor::Response& none :
      {monitor::Response{503},
       {200, R"({"result":9})"},
       {200,
        R"({"result":[{"subver":"/tessera-bridge/"},{"subver":"/tessera-bridge/"},{"subver":""}]})"}}) {
    EXPECT_THAT(audiences(none), ElementsAre(Audience::relays, Audience::relays)) << none.body;
  }
}

TEST(AheadSender, NoAnswerFromBeforeAnAnnouncementMakesItPublic) {
  using client::Audience;
  std::atomic<bool> has_peer = true;
  const monitor::Server server(
      *wire::parse_endpoint("127.0.0.1"), [&](const auto& /*request*/, const auto& reply) {
        reply({200,
               has_peer.exchange(false) ? R"({"result":[{"subver":"/a/"}]})" : R"({"result":[]})"});
      });
  boost::asio::io_context io;
  NodeRpc node({{"127.0.0.1", server.port()}, "/"}, {});
  std::vector<Audience> given;
  AheadSender sender(io.get_executor(), {&node},
                     [&](const auto& /*transactions*/, Audience to) { given.push_back(to); });
  sender.send({nullptr}, true);
  while (given.empty()) io.run_one();
  sender.send({nullptr}, true);
  io.run();
  EXPECT_THAT(given, ElementsAre(Audience::everyone, Audience::relays));
}

}  // namespace
}  // namespace tessera::bridge
