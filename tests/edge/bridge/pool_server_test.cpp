// Pool software, a bridge and real relays, with a node played by an HTTP server.
#include "bridge/pool_server.h"

#include <future>
#include <set>
#include <thread>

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
                                   .node_rpc = {{{{"localhost", node.port()}, "/"}, cookie}}});
    thread = std::jthread([this] { bridge->run(); });
  }
  monitor::Response post(const Json& body) { return post(body, nodes_password); }
  monitor::Response post(const Json& body, const std::string& authorization,
                         const std::string& target = "/") {
    wire::Endpoint address = kAnyPort;
    address.port = bridge->ports().rpc;
    return monitor::ask(address, {"POST", target, body.dump(), authorization}, kPatience);
  }
  Json call(const Json& body) { return Json::parse(post(body).body); }

  // It answers each call with its method and path, and never answers "wait". It names no tip.
  void play_node(const monitor::Request& request, const monitor::Reply& reply) {
    const std::scoped_lock lock(mutex);
    if (request.authorization != rpc::read_authorization(cookie)) return reply({401});
    if (is_down) return reply({503});
    const Json asked = Json::parse(request.body);
    const std::string method = asked["method"];
    if (method == "getbestblockhash") return reply({200, R"({"result":null})"});
    heard.push_back(method == "submitblock" && !asked["params"].empty()
                        ? asked["params"][0].get<std::string>()
                        : method);
    last_params = asked.value("params", Json());
    if (asked.contains("wait")) return;
    if (method == "submitblock" && judge) return reply(judge(heard.back()));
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
  void with_node(const std::function<void()>& change) {
    const std::scoped_lock lock(mutex);
    change();
  }
  // From now on the node takes only blocks whose parent it has, and not `refused`.
  void check_parents(const ledger::BlockPtr& refused = nullptr, unsigned status = 0) {
    with_node([&] {
      judge = [this, refused, status](const std::string& hex) -> monitor::Response {
        const auto header = Reader(*from_hex(hex)).get<ledger::Header>();
        if (refused && header.hash() == refused->hash()) return {status, "<html>"};
        if (!has.contains(header.parent)) return {200, R"({"result":"prev-blk-not-found"})"};
        has.insert(header.hash());
        return {200, R"({"result":null})"};
      };
    });
  }
  bool node_gets(const ledger::BlockPtr& block) {
    return eventually([&] {
      const std::scoped_lock lock(mutex);
      return has.contains(block->hash());
    });
  }
  bool has_node_trouble() {
    const runner::Snapshot snapshot = bridge->runner().snapshot();
    return std::ranges::count(snapshot.troubles, runner::Trouble::Kind::node,
                              &runner::Trouble::kind) > 0;
  }

  std::vector<ledger::BlockPtr> chain = small_miner().prefix();
  std::filesystem::path cookie = scratch_.write("cookie", "__cookie__:first", 0600);
  const std::string nodes_password = rpc::read_authorization(cookie);
  std::mutex mutex;
  std::vector<std::string> heard;
  Json last_params;
  std::function<monitor::Response(const std::string& hex)> judge;
  std::set<ledger::Hash> has{kRegtest.genesis.hash()};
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

TEST_F(PoolServer, WithNoRelayASlowNodesAcceptanceIsASuccessAndLaterCallsWaitForIt) {
  with_node([&] { holds_next = true; });
  start_bridge();
  auto pool = std::async(std::launch::async,
                         [&] { return call({submission(chain[0]), {{"method", "getblock"}}}); });
  ASSERT_TRUE(eventually([&] { return node_heard().size() == 1; }));
  EXPECT_EQ(pool.wait_for(bridge::PoolServer::kPatience + 500ms), std::future_status::timeout);
  EXPECT_THAT(node_heard(), ElementsAre(to_hex(chain[0]->bytes())));
  with_node([&] { held({200, R"({"result":null})"}); });
  const Json answers = pool.get();
  EXPECT_EQ(answers[0], (Json{{"id", 1}, {"result", nullptr}, {"error", nullptr}}));
  EXPECT_EQ(answers[1]["result"], "getblock/");
}

TEST_F(PoolServer, ACallThatHangsBesideABlockEndsInAnErrorAndTheBlockHasItsAnswer) {
  start_bridge();
  wire::Endpoint address = kAnyPort;
  address.port = bridge->ports().rpc;
  const Json batch{submission(chain[0]), {{"method", "getblock"}, {"wait", 1}}};
  const Json answers =
      Json::parse(monitor::ask(address, {"POST", "/", batch.dump(), nodes_password},
                               bridge::NodeFeed::kSubmitTime + kPatience)
                      .body);
  EXPECT_EQ(answers[0], (Json{{"id", 1}, {"result", nullptr}, {"error", nullptr}}));
  EXPECT_THAT(answers[1]["error"]["message"].dump(), HasSubstr("The node did not answer"));
  EXPECT_THAT(node_heard(), ElementsAre(to_hex(chain[0]->bytes()), "getblock"));
}

TEST_F(PoolServer, WithNeitherRelayNorNodeThePoolGetsAnAnswerAndTheNodeTheBlocksLater) {
  is_down = true;
  start_bridge();
  const Json answers = call({submission(chain[0]), submission(chain[1]), submission(chain[2])});
  EXPECT_EQ(answers[0]["result"], "inconclusive");
  check_parents();
  is_down = false;
  EXPECT_TRUE(node_gets(chain[2]));
}

TEST_F(PoolServer, ASavedBlockIsASuccessAlthoughTheNodeHangs) {
  start_relays();
  ASSERT_TRUE(becomes_ready(0) && becomes_ready(1));
  with_node([&] { holds_next = true; });
  start_bridge();
  const Instant began = monotonic_now();
  EXPECT_EQ(call(submission(chain[0]))["result"], nullptr);
  EXPECT_LT(monotonic_now() - began, bridge::NodeFeed::kSubmitTime);
}

TEST_F(PoolServer, TheProbeAndTheWorkIdReachTheNode) {
  start_bridge();
  call({{"method", "submitblock"}, {"params", Json::array()}});
  EXPECT_THAT(node_heard(), ElementsAre("submitblock"));
  Json asked = submission(chain[0]);
  asked["params"].push_back({{"workid", "7"}});
  call(asked);
  with_node([&] { EXPECT_EQ(last_params, asked["params"]); });
}

TEST_F(PoolServer, LongPollsThatPileUpMakeWayOldestFirst) {
  start_bridge();
  std::vector<std::future<monitor::Response>> polls;
  for (size_t i = 1; i <= bridge::PoolServer::kMostWaiting; ++i) {
    polls.push_back(std::async(
        std::launch::async, [&] { return post({{"method", "getblocktemplate"}, {"wait", 1}}); }));
    if (i == 1 || i == bridge::PoolServer::kMostWaiting) {
      ASSERT_TRUE(eventually([&] { return node_heard().size() == i; }));
    }
  }
  EXPECT_EQ(call({{"method", "getblocktemplate"}})["result"], "getblocktemplate/");
  EXPECT_THAT(polls[0].get().body, HasSubstr("too many calls"));
  EXPECT_EQ(polls[1].wait_for(0s), std::future_status::timeout);
  bridge->stop();
  thread.join();
  bridge.reset();
}

TEST_F(PoolServer, APaymentAtTheNodeNeverMakesWayAndOneThatIsRefusedHasNotLeft) {
  start_bridge();
  with_node([&] { holds_next = true; });
  auto payment = std::async(std::launch::async, [&] { return call({{"method", "sendmany"}}); });
  ASSERT_TRUE(eventually([&] { return node_heard().size() == 1; }));
  std::vector<std::future<monitor::Response>> waiting;
  while (waiting.size() + 1 < bridge::PoolServer::kMostWaiting) {
    waiting.push_back(
        std::async(std::launch::async, [&] { return post({{"method", "send"}, {"wait", 1}}); }));
  }
  ASSERT_TRUE(eventually([&] { return node_heard().size() == bridge::PoolServer::kMostWaiting; }));
  EXPECT_EQ(call({{"method", "getblocktemplate"}})["result"], "getblocktemplate/");
  EXPECT_THAT(post({{"method", "sendall"}}).body, HasSubstr("too many calls"));
  with_node([&] { held({200, R"({"result":"paid"})"}); });
  EXPECT_EQ(payment.get()["result"], "paid");
  EXPECT_THAT(node_heard(), testing::Not(testing::Contains("sendall")));
  bridge->stop();
  thread.join();
  bridge.reset();
}

class CrowdedPoolServer : public PoolServer {
 protected:
  ~CrowdedPoolServer() override {
    bridge->stop();
    thread.join();
    bridge.reset();
  }
  bool pile_up(const Json& body) {
    start_bridge();
    while (waiting_.size() < bridge::PoolServer::kMostWaiting)
      waiting_.push_back(std::async(std::launch::async, [this, body] { return post(body); }));
    return eventually([&] { return node_heard().size() == waiting_.size(); });
  }

 private:
  std::vector<std::future<monitor::Response>> waiting_;
};

TEST_F(CrowdedPoolServer, PollsKeepNoPaymentOut) {
  ASSERT_TRUE(pile_up(Json::parse(
      R"([{"method":"getworklp","wait":1},{"method":"getwork"},{"method":"waitfornewblock"}])")));
  EXPECT_EQ(call({{"method", "sendmany"}})["result"], "sendmany/");
}

TEST_F(CrowdedPoolServer, PaymentsKeepNoSolvedWorkOut) {
  ASSERT_TRUE(pile_up({{"method", "send"}, {"wait", 1}}));
  EXPECT_EQ(call({{"method", "getwork"}, {"params", {"00"}}})["result"], "getwork/");
}

TEST_F(PoolServer, APoolsBlockThatTheNodeFailedOnGoesAgainAlthoughItHasAnsweredForAnother) {
  start_relays();
  start_bridge();
  // No relay knows its parent, so it comes by no other way.
  const std::string own = to_hex(chain[2]->bytes());
  with_node([&] {
    judge = [own](const std::string& hex) -> monitor::Response {
      if (hex != own) return {200, R"({"result":"duplicate"})"};
      return {500, R"({"error":{"code":-25,"message":"No space left on device"}})"};
    };
  });
  EXPECT_EQ(call(submission(chain[2]))["result"], "inconclusive");
  ASSERT_THAT(submit_all({chain[0]}), Succeeds());
  EXPECT_TRUE(eventually([&] {
    const std::vector<std::string> all = node_heard();
    return std::count(std::ranges::find(all, to_hex(chain[0]->bytes())), all.end(), own) >= 2;
  }));
}

TEST_F(PoolServer, ABlockThatNeverGetsAnAnswerHoldsUpNoLaterOne) {
  start_relays();
  start_bridge();
  size_t next = 0;
  for (const unsigned status : {413, 502}) {
    check_parents(chain[next + 1], status);
    for (size_t i = 0; i < 4; ++i) {
      ASSERT_THAT(submit_all({chain[next + i]}), Succeeds());
      ASSERT_TRUE(node_gets(chain[next]));
    }
    // The node gets it from another peer, after it has found the next one an orphan.
    const std::string child = to_hex(chain[next + 2]->bytes());
    ASSERT_TRUE(eventually([&] { return std::ranges::count(node_heard(), child) > 0; }));
    with_node([&] { has.insert(chain[next + 1]->hash()); });
    ASSERT_TRUE(node_gets(chain[next + 3])) << status;
    next += 4;
  }
}

TEST_F(PoolServer, ANodeThatMissedBlocksGetsThemAndThenFindsThePoolsOwn) {
  start_relays();
  ASSERT_THAT(submit_all({chain.begin(), chain.begin() + 10}), Succeeds());
  check_parents();
  start_bridge();
  ASSERT_TRUE(node_gets(chain[9]));

  // It has crashed, and lost its newest.
  with_node([&] { has.erase(chain[9]->hash()); });
  const Json answers = call({submission(chain[10]), {{"method", "getblock"}}});
  EXPECT_EQ(answers[0]["result"], nullptr);
  EXPECT_TRUE(node_gets(chain[10]));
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

TEST_F(PoolServer, WithoutAPasswordOnlySubmitblockGetsTheBridgesCredentials) {
  start_bridge();
  for (const char* method : {"getblocktemplate", "getrawtransaction", "sendtoaddress"}) {
    EXPECT_EQ(post({{"method", method}}, "").status, 401);
    EXPECT_EQ(post({{"method", method}}, "Basic eDp5").status, 401);
  }
  EXPECT_THAT(post({{"method", "getbalance"}}, nodes_password, "/wallet/w").body,
              HasSubstr("getbalance/wallet/w"));
  EXPECT_EQ(Json::parse(post(submission(chain[0]), "").body)["result"], nullptr);
  EXPECT_THAT(node_heard(), ElementsAre("getbalance", to_hex(chain[0]->bytes())));
}

TEST_F(PoolServer, ItsPasswordMayBeACookieThatComesLateAndChanges) {
  const auto file = scratch_ / "password";
  const Json asked{{"method", "getblockcount"}};
  start_bridge(file);
  EXPECT_EQ(post(asked, "").status, 401);
  const std::string first = rpc::read_authorization(scratch_.write("password", "a:1", 0600));
  EXPECT_EQ(post(asked, first).status, 200);
  remove(file);
  EXPECT_EQ(post(asked, first).status, 200);
  const std::string second = rpc::read_authorization(scratch_.write("password", "a:2", 0600));
  EXPECT_EQ(post(asked, first).status, 401);
  EXPECT_EQ(post(asked, second).status, 200);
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

TEST_F(PoolServer, ANodeThatTakesNoBlocksIsATroubleUntilItDoes) {
  start_relays();
  is_down = true;
  start_bridge();
  ASSERT_THAT(submit_all({chain[0]}), Succeeds());
  EXPECT_TRUE(eventually([&] { return has_node_trouble(); }));
  is_down = false;
  EXPECT_TRUE(eventually([&] { return !has_node_trouble(); }));
}

}  // namespace
}  // namespace tessera::e2e
