// Unmodified nodes whose only peer is a bridge, and real relays between the bridges.
#include <regex>

#include "bcoin/node.h"
#include "monitor/http.h"

namespace tessera::e2e {
namespace {

using Bridge = Rig;

// A node with its bridge.
class Site {
 public:
  explicit Site(const Command& bridge_command)
      : command_(bridge_command + Command{"--listen", node.peer_port(), "--rpc", rpc_.text(),
                                          "--metrics", metrics_.text()}) {}

  void start_bridge() { bridge.emplace(command_); }

  Json submitblock(ByteView block) const {
    return rpc::JsonRpc("http://127.0.0.1:" + rpc_.text(), {}, 60s)
        .call("submitblock", Json::array({to_hex(block)}))
        .result;
  }
  double metric(const std::string& name) const {
    const std::string page =
        monitor::ask(*wire::parse_endpoint("127.0.0.1:" + metrics_.text()), {.target = "/metrics"})
            .body;
    std::smatch found;
    std::regex_search(page, found, std::regex("\ntessera_bridge_" + name + " (\\S+)"));
    return std::stod(found[1]);
  }
  // Gives the node transactions, and waits until the bridge has them.
  bool learns(const std::vector<ledger::TxPtr>& transactions) {
    for (const auto& transaction : transactions) {
      node.call("sendrawtransaction", Json::array({to_hex(transaction->bytes())}));
      ++transactions_;
    }
    return eventually([&] { return metric("mempool_transactions") == transactions_; });
  }

  Node node;
  std::optional<Process> bridge;

 private:
  Port rpc_;
  Port metrics_;
  Command command_;
  double transactions_ = 0;
};

TEST_F(Bridge, TwoNodesStayOnOneChainThroughReorganisationsAndRestarts) {
  start_relays();
  Site a(client("bridge"));
  Site b(client("bridge", {"--state", scratch_ / "state"}));

  // One node is far ahead of the relays, and then the other is far behind.
  a.node.mine(520);
  a.start_bridge();
  const Process follower(client("follow"));
  ASSERT_TRUE(reaches(follower, a.node.tip()));
  b.start_bridge();
  ASSERT_TRUE(b.node.reaches(a.node.tip()));

  ASSERT_TRUE(a.node.reaches(b.node.mine(1).back()));
  ASSERT_TRUE(b.node.reaches(a.node.mine(3).back()));

  // Forks within the relays' window of 100 blocks, and below it.
  for (const size_t depth : {2, 110}) {
    b.bridge.reset();
    const std::string loser = a.node.mine(depth).back();
    ASSERT_TRUE(reaches(follower, loser));
    const std::string winner = b.node.mine(depth + 1).back();
    b.start_bridge();
    ASSERT_TRUE(a.node.reaches(winner)) << depth;
  }

  a.node.stop();
  stop_relays();
  const std::string mined_alone = b.node.mine(2).back();
  start_relays();
  a.node.start();
  ASSERT_TRUE(a.node.reaches(mined_alone));
  EXPECT_EQ(a.bridge->stop().code, 0);
}

TEST_F(Bridge, ANewNodeGetsTheBlocksBelowTheRostersSnapshot) {
  start_relays();
  Node source;
  const std::string tip = source.mine(600).back();
  {
    const Process bridge(client("bridge", {"--listen", source.peer_port()}));
    ASSERT_TRUE(reaches(Process(client("follow")), tip));
  }
  ASSERT_THAT(run({"tessera-relay", "snapshot", "--config", files_.relay_dir(0) / "relay.toml",
                   "--update-roster"}),
              Succeeds());
  Site site(client("bridge"));
  site.start_bridge();
  EXPECT_TRUE(site.node.reaches(tip)) << site.bridge->err();
}

// bcoin refuses a peer that does not claim every block.
TEST_F(Bridge, ANodeIsStillServedWhenTheRelaysHaveDroppedOldBlocks) {
  start_relays("retain_blocks = 100\n");
  Site site(client("bridge"));
  const std::string tip = site.node.mine(600).back();
  site.start_bridge();
  ASSERT_TRUE(reaches(Process(client("follow")), tip));
  Site other(client("bridge"));
  for (int height = 1; height <= 600; ++height) {
    const Json hash = site.node.call("getblockhash", Json::array({height}));
    other.node.call("submitblock", Json::array({site.node.call("getblock", {hash, false})}));
  }
  ASSERT_TRUE(eventually([&] {
    return status(0)["store"]["lowest_block"] > 1 && status(1)["store"]["lowest_block"] > 1;
  }));
  other.start_bridge();
  ASSERT_TRUE(
      eventually([&] { return other.bridge->err().find("is connected") != std::string::npos; }));
  EXPECT_THAT(other.bridge->err(), testing::HasSubstr("seems to refuse"));
  EXPECT_TRUE(other.node.reaches(site.node.mine(1).back()));
}

TEST_F(Bridge, APoolsBlockReachesNodesThatKnowItsTransactionsInFewBytes) {
  start_relays();
  miner::Miner miner(kRegtest, {.block_bytes = 60'000,
                                .spare_bytes = 1000,
                                .start_time = kStartTime,
                                .min_prefix_blocks = Node::kWitnessHeight,
                                .bytes_per_unit_of_fee = 1});
  ASSERT_THAT(submit_all(miner.prefix()), Succeeds());
  Site site(client("bridge", {"--key", files_.pool_key_file(), "--send-all-transactions"}));
  site.start_bridge();
  ASSERT_TRUE(site.node.reaches(miner.tip().hex()));
  Site pool(client("bridge"));
  pool.node.stop();
  pool.start_bridge();

  const miner::Mined forged = miner.mine({.bytes = 2000, .flaw = miner::Flaw::bad_signature});
  const miner::Mined mined = miner.mine({.bytes = 60'000});
  // A bridge without transactions asks to be sent small blocks whole.
  ASSERT_TRUE(site.learns(miner.spare_transactions(1000)));
  std::this_thread::sleep_for(2s);  // It tells the relays otherwise only at its next review.
  ASSERT_TRUE(site.learns(miner::loose_transactions(*mined.block)));
  EXPECT_EQ(site.metric("transactions_sent_ahead_total"), site.metric("mempool_transactions"));
  // A relay pushes a pool whatever it has not got yet itself.
  for (const size_t relay : {0, 1}) {
    ASSERT_TRUE(eventually([&] {
      return status(relay)["mempool_transactions"] == site.metric("mempool_transactions");
    }));
  }

  EXPECT_THAT(pool.submitblock(forged.bytes).dump(), testing::HasSubstr("signature"));
  const Instant began = monotonic_now();
  const double bytes_before = site.metric("received_bytes_total");
  const double delays_before = site.metric("node_delay_seconds_count");
  EXPECT_EQ(pool.submitblock(mined.bytes), nullptr);
  ASSERT_TRUE(site.node.reaches(mined.hash.hex()));
  ASSERT_TRUE(eventually([&] { return site.metric("received_bytes_total") > bytes_before; }));
  const double bytes_after = site.metric("received_bytes_total");
  // Polls and surveys go on meanwhile. Those of two seconds count, and a slower machine's further
  // ones are measured again and taken off.
  double upkeep = 0;
  if (const Duration excess = monotonic_now() - began - 2s; excess > 0s) {
    std::this_thread::sleep_for(2s);  // Nothing of the block may be taken for upkeep.
    upkeep = -site.metric("received_bytes_total");
    std::this_thread::sleep_for(excess);
    upkeep += site.metric("received_bytes_total");
  }
  EXPECT_LT(bytes_after - bytes_before - upkeep, mined.bytes.size() / 4);
  EXPECT_TRUE(eventually([&] { return site.metric("node_delay_seconds_count") > delays_before; }));

  // The node filled that block in from its mempool, and must ask for the next one's transactions.
  EXPECT_EQ(site.node.last_block_message(), "cmpctblock");
  const miner::Mined unheard_of = miner.mine({.bytes = 5000});
  EXPECT_EQ(pool.submitblock(unheard_of.bytes), nullptr);
  ASSERT_TRUE(site.node.reaches(unheard_of.hash.hex()));
  EXPECT_EQ(site.node.last_block_message(), "blocktxn");
}

// bcoin asks for compact blocks, and hangs up when 16 of them wait for their transactions.
TEST_F(Bridge, ANodeCatchesUpOnBlocksThatTheBridgeStillHolds) {
  start_relays();
  miner::Miner miner(
      kRegtest,
      {.block_bytes = 2000, .start_time = kStartTime, .min_prefix_blocks = Node::kWitnessHeight});
  ASSERT_THAT(submit_all(miner.prefix()), Succeeds());
  Site site(client("bridge"));
  site.node.stop();
  site.start_bridge();
  for (int i = 0; i < 25; ++i) {
    const miner::Mined mined = miner.mine({.bytes = 2000});
    ASSERT_THAT(submit({mined.bytes}), Succeeds());
    ASSERT_TRUE(eventually(
        [&] { return site.bridge->err().find("tip " + mined.hash.hex()) != std::string::npos; }));
  }
  site.node.start();
  EXPECT_TRUE(site.node.reaches(miner.tip().hex()));
  EXPECT_THAT(site.bridge->err(), testing::Not(testing::HasSubstr("disconnected")));

  const double before = site.metric(R"(node_blocks_total\{from="bridge"\})");
  ASSERT_THAT(submit({miner.mine({.bytes = 2000}).bytes}), Succeeds());
  EXPECT_TRUE(
      eventually([&] { return site.metric(R"(node_blocks_total\{from="bridge"\})") > before; }));
  ASSERT_TRUE(site.node.reaches(miner.tip().hex()));
  // An announcement that crosses the bridge's question is not timed, so it may take several.
  EXPECT_TRUE(eventually([&] {
    site.node.mine(1);
    return site.metric("lead_seconds_count") > 0;
  }));
  EXPECT_EQ(site.metric(R"(lead_seconds_bucket\{le="0"\})"), site.metric("lead_seconds_count"));
  EXPECT_GT(site.metric(R"(blocks_total\{way="node"\})"), 0);
}

}  // namespace
}  // namespace tessera::e2e
