// Pool software, a bridge and real relays, with a node played by an HTTP server.
#include <future>
#include <thread>

#include "bridge/bridge.h"
#include "client_cli/rig.h"
#include "monitor/http.h"
#include "rpc/credentials.h"

namespace tessera::e2e {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const wire::Endpoint kAnyPort = *wire::parse_endpoint("127.0.0.1");

Json submission(const ledger::BlockPtr& block) {
  return {{"id", 1}, {"method", "submitblock"}, {"params", {to_hex(block->bytes())}}};
}

class PoolServer : public Rig {
 protected:
  ~PoolServer() override {
    if (bridge) bridge->stop();
  }

  void start_bridge(const std::filesystem::path& password = {}) {
    if (!files_.roster) create(2, "", kRegtest);
    bridge.emplace(runner::Options{.roster = files_.roster},
                   bridge::Options{.listen = kAnyPort,
                                   .rpc = kAnyPort,
                                   .rpc_credentials = password,
                                   .node_rpc = rpc::Url{{"localhost", node.port()}, "/"},
                                   .node_rpc_credentials = cookie});
    thread = std::jthread([this] { bridge->run(); });
  }
  monitor::Response post(const Json& body, const std::string& authorization = "",
                         const std::string& target = "/") {
    wire::Endpoint address = kAnyPort;
    address.port = bridge->ports().rpc;
    return monitor::ask(address, {"POST", target, body.dump(), authorization}, kPatience);
  }
  Json call(const Json& body) { return Json::parse(post(body).body); }

  // It answers each call with its method and path, and never answers "wait".
  void play_node(const monitor::Request& request, const monitor::Reply& reply) {
    const std::scoped_lock lock(mutex);
    if (request.authorization != rpc::read_authorization(cookie)) return reply({401});
    if (is_down) return reply({503});
    const Json asked = Json::parse(request.body);
    const std::string method = asked["method"];
    heard.push_back(method == "submitblock" ? asked["params"][0].get<std::string>() : method);
    if (asked.contains("wait")) return;
    if (std::exchange(holds_next, false)) {
      held = reply;
      return;
    }
    const Json result = method == "submitblock" ? Json() : Json(method + request.target);
    reply({200, Json{{"id", asked.value("id", Json())}, {"result", result}}.dump()});
  }
  std::vector<std::string> node_heard() {
    const std::scoped_lock lock(mutex);
    return heard;
  }

  std::vector<ledger::BlockPtr> chain = small_miner().prefix();
  std::filesystem::path cookie = scratch_.write("cookie", "__cookie__:first", 0600);
  std::mutex mutex;
  std::vector<std::string> heard;
  bool holds_next = false;
  monitor::Reply held;  // That call is answered by the test.
  std::atomic<bool> is_down = false;
  monitor::Server node{kAnyPort, std::bind_front(&PoolServer::play_node, this), {1 << 20, 1h}};
  std::optional<bridge::Bridge> bridge;
  std::jthread thread;
};

TEST_F(PoolServer, ABatchIsAnsweredInOrderAndABlockSentAgainIsADuplicate) {
  start_relays();
  ASSERT_THAT(submit_all({chain[0]}), Succeeds());
  start_bridge();
  ASSERT_TRUE(eventually([&] { return node_heard().size() == 1; }));
  const Json answers = call({submission(chain[1]), {{"id", 2}, {"method", "getblock"}}, 3});
  EXPECT_THAT(node_heard(),
              ElementsAre(to_hex(chain[0]->bytes()), to_hex(chain[1]->bytes()), "getblock"));
  ASSERT_EQ(answers.size(), 3);
  EXPECT_EQ(answers[0], (Json{{"id", 1}, {"result", nullptr}, {"error", nullptr}}));
  EXPECT_EQ(answers[1]["result"], "getblock/");
  EXPECT_EQ(answers[2]["error"]["code"], -32600);
  EXPECT_EQ(call(submission(chain[1]))["result"], "duplicate");
}

TEST_F(PoolServer, WithNoRelayTheNodeGetsTheBlockAndThePoolAnAnswer) {
  start_bridge();
  const Json answers = call({submission(chain[0]), {{"method", "getblock"}, {"wait", 1}}});
  EXPECT_EQ(answers[0]["result"], "inconclusive");
  EXPECT_THAT(answers[1]["error"]["message"].dump(), HasSubstr("in time"));
  EXPECT_THAT(node_heard(), ElementsAre(to_hex(chain[0]->bytes()), "getblock"));
}

TEST_F(PoolServer, ALongPollHoldsUpNoOtherCallAndNotTheEnd) {
  start_bridge();
  auto poll = std::async(std::launch::async, [&] {
    EXPECT_ANY_THROW(post({{"method", "getblocktemplate"}, {"wait", 1}}));
  });
  ASSERT_TRUE(eventually([&] { return !node_heard().empty(); }));
  EXPECT_EQ(post({{"method", "getblockcount"}}).body,
            "{\"id\":null,\"result\":\"getblockcount/\"}\n");
  bridge->stop();
  thread.join();
  bridge.reset();
  poll.get();
}

TEST_F(PoolServer, WithoutAPasswordOnlyMiningCallsGetTheBridgesCredentials) {
  start_bridge();
  EXPECT_THAT(post({{"method", "getblocktemplate"}}, "", "/wallet/w").body,
              HasSubstr("\"getblocktemplate/\""));
  EXPECT_EQ(post({{"method", "sendtoaddress"}}).status, 401);
  EXPECT_EQ(post({{"method", "getbalance"}}, rpc::read_authorization(cookie)).status, 200);
  EXPECT_THAT(node_heard(), ElementsAre("getblocktemplate", "getbalance"));
}

TEST_F(PoolServer, WithAPasswordAllCallsDoAlsoAfterTheNodesCookieChanged) {
  const auto password = scratch_.write("password", "pool:secret\r\n", 0600);
  start_bridge(password);
  scratch_.write("cookie", "__cookie__:second", 0600);
  EXPECT_EQ(post({{"method", "getblocktemplate"}}).status, 401);
  EXPECT_THAT(post({{"method", "getbalance"}}, rpc::read_authorization(password), "/wallet/w").body,
              HasSubstr("getbalance/wallet/w"));
}

TEST_F(PoolServer, APoolsBlockThatTheNodeDidNotTakeGoesAgainAheadOfItsChild) {
  start_relays();
  {
    const std::scoped_lock lock(mutex);
    holds_next = true;
  }
  start_bridge();
  ASSERT_TRUE(
      eventually([&] { return bridge->runner().snapshot().status == client::Status::fresh; }));
  auto pool = std::async(std::launch::async, [&] { return call(submission(chain[0])); });
  ASSERT_TRUE(eventually([&] { return node_heard().size() == 1; }));
  ASSERT_THAT(submit_all({chain[0], chain[1]}), Succeeds());
  ASSERT_TRUE(eventually([&] { return bridge->runner().snapshot().height == 2; }));
  held({200, R"({"result":"prev-blk-not-found"})"});
  pool.get();
  EXPECT_TRUE(eventually([&] { return node_heard().size() == 3; }));
  const std::string parent = to_hex(chain[0]->bytes());
  EXPECT_THAT(node_heard(), ElementsAre(parent, parent, to_hex(chain[1]->bytes())));
}

TEST_F(PoolServer, ANodeThatWasDownGetsEachBlockOnceParentsFirst) {
  start_relays();
  start_bridge();
  ASSERT_THAT(submit_all({chain[0]}), Succeeds());
  ASSERT_TRUE(eventually([&] { return node_heard().size() == 1; }));
  is_down = true;
  EXPECT_THAT(post({{"method", "getblockcount"}}).body, HasSubstr("status 503"));
  chain.resize(20);
  ASSERT_THAT(submit_all(chain), Succeeds());
  is_down = false;
  std::vector<std::string> expected;
  expected.reserve(chain.size());
  for (const auto& block : chain) expected.push_back(to_hex(block->bytes()));
  EXPECT_TRUE(eventually([&] { return node_heard().size() >= expected.size(); }));
  EXPECT_EQ(node_heard(), expected);
}

}  // namespace
}  // namespace tessera::e2e
