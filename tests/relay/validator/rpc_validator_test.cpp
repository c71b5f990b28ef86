// The validator against a mock that answers as Bitcoin Core or btcd does.
#include "validator/rpc_validator.h"

#include <mutex>

#include "miner/draft.h"
#include "monitor/http.h"
#include "rpc/json.h"
#include "runner/chains.h"

namespace tessera::validator {
namespace {

using nlohmann::json;
using testing::HasSubstr;
using Kind = store::Verdict::Kind;

monitor::Response result(const json& value) {
  return {200, json{{"result", value}, {"error", nullptr}}.dump()};
}
monitor::Response error(int code, std::string_view message) {
  return {500, json{{"result", nullptr}, {"error", {{"code", code}, {"message", message}}}}.dump()};
}

class MockNode {
 public:
  // A method without an answer never gets one.
  void answer(const std::string& method, const monitor::Response& response) {
    answer_by(method, [response](const json& /*params*/) { return response; });
  }
  using Answerer = std::function<monitor::Response(const json& params)>;
  void answer_by(const std::string& method, Answerer answerer) {
    const std::scoped_lock lock(mutex_);
    answers_[method] = std::move(answerer);
  }
  // Before what its answers read is gone.
  void stop_answering() {
    const std::scoped_lock lock(mutex_);
    answers_.clear();
  }
  std::vector<monitor::Request> submissions() {
    const std::scoped_lock lock(mutex_);
    return submissions_;
  }
  std::string url() const { return fmt::format("http://localhost:{}/", server_.port()); }

 private:
  void serve(const monitor::Request& request, const monitor::Reply& reply) {
    const std::scoped_lock lock(mutex_);
    const json call = json::parse(request.body);
    const std::string method = call.at("method");
    if (method == "submitblock") submissions_.push_back(request);
    if (answers_.contains(method)) reply(answers_[method](call.at("params")));
  }

  std::mutex mutex_;
  std::map<std::string, Answerer> answers_;
  std::vector<monitor::Request> submissions_;
  monitor::Server server_{*wire::parse_endpoint("127.0.0.1"),
                          std::bind_front(&MockNode::serve, this),
                          {.body_bytes = 1 << 20, .reply_within = 60s}};
};

class RpcValidatorTest : public testing::Test {
 protected:
  RpcValidatorTest() {
    node.answer("getblockheader", result({{"height", 1}, {"confirmations", -1}}));
    place("valid-headers");
  }
  void TearDown() override { node.stop_answering(); }
  void place(std::string_view status, std::string_view parent_status = "valid-headers") {
    node.answer("getblockhash", result(status == "active" ? hash : ledger::Hash{}.hex()));
    node.answer("getchaintips",
                result({{{"hash", "other"}, {"status", "valid-fork"}},
                        {{"hash", block->header().parent.hex()}, {"status", parent_status}},
                        {{"hash", hash}, {"status", status}}}));
  }
  store::Verdict verdict_after(const monitor::Response& submitted) {
    node.answer("submitblock", submitted);
    return RpcValidator({node.url()}, witness_time).verdict(*block);
  }

  MockNode node;
  uint32_t witness_time = 0;
  ledger::BlockPtr block = small_miner().prefix()[0];
  std::string hash = block->hash().hex();
};

TEST_F(RpcValidatorTest, OnlyTheBlocksPlaceInTheNodeMakesItValid) {
  for (const json& said :
       {json(), json("duplicate"), json("inconclusive"), json("duplicate-inconclusive"),
        json("rejected: duplicate"), json("rejected: already have block 00")}) {
    for (const auto& [status, kind] : {std::pair{"active", Kind::valid},
                                       {"valid-fork", Kind::valid},
                                       {"valid-headers", Kind::inconclusive},
                                       {"headers-only", Kind::unavailable},
                                       {"invalid", Kind::invalid}}) {
      place(status);
      EXPECT_EQ(verdict_after(result(said)).kind, kind) << said << status;
    }
  }
  EXPECT_EQ(json::parse(node.submissions()[0].body)["params"][0], to_hex(block->bytes()));
}

TEST_F(RpcValidatorTest, ARejectionIsFinalOnlyIfTimeCannotMendIt) {
  const store::Verdict verdict = verdict_after(result("bad-cb-amount\x1b"));
  EXPECT_EQ(verdict.kind, Kind::invalid);
  EXPECT_THAT(verdict.reason, testing::EndsWith("bad-cb-amount?"));
  EXPECT_EQ(verdict_after(result("duplicate-invalid")).kind, Kind::invalid);
  EXPECT_EQ(verdict_after(error(-22, "Block decode failed")).kind, Kind::invalid);
  for (const char* said : {"time-too-new", "prev-blk-not-found", "rejected: bad-prevblk"}) {
    EXPECT_EQ(verdict_after(result(said)).kind, Kind::unavailable) << said;
  }
}

TEST_F(RpcValidatorTest, TheNodesOwnFailureIsNoVerdict) {
  for (const int code : {-25, -1, -7, -20, -28, -32603}) {
    for (const char* message : {"Disk space is too low!", "bad-txns-inputs-missingorspent"}) {
      const store::Verdict verdict = verdict_after(error(code, message));
      EXPECT_EQ(verdict.kind, Kind::unavailable) << code;
      EXPECT_THAT(verdict.reason, HasSubstr(message));
    }
  }
}

// Nodes give the same codes for a block that they lack, or have on a side branch.
TEST_F(RpcValidatorTest, ANodeThatCannotReadAHeaderHasNotPlacedTheBlock) {
  for (const int code : {-1, -32603}) {
    node.answer_by("getblockheader", [code, asked = hash](const json& params) {
      return params[0] == asked ? error(code, "IO error: No space left on device")
                                : result({{"height", 0}});
    });
    EXPECT_EQ(verdict_after(result("rejected: duplicate")).kind, Kind::unavailable) << code;
  }
}

TEST_F(RpcValidatorTest, UnknownWordsCondemnNothingUnlessTheNodeMarksTheBlock) {
  for (const char* said :
       {"rejected: write 0000.fdb: no space left on device", "rejected", "my-rule", "bad-disk",
        "rejected: block timestamp of 2027 is too far in the future"}) {
    for (const auto& [status, kind] : {std::pair{"active", Kind::valid},
                                       {"headers-only", Kind::unavailable},
                                       {"invalid", Kind::invalid}}) {
      place(status, "active");
      EXPECT_EQ(verdict_after(result(said)).kind, kind) << said << status;
    }
  }
}

TEST_F(RpcValidatorTest, BtcdsSideBlocksAreNeitherServedNorCondemned) {
  for (const monitor::Response& header :
       {error(-32603, "block is not in the main chain"), result({{"height", 1}})}) {
    node.answer("getblockheader", header);
    for (const json& said : {json(), json("duplicate"), json("rejected: already have block 00")}) {
      place("valid-fork");
      EXPECT_EQ(verdict_after(result(said)).kind, Kind::inconclusive) << said;
      place("invalid");
      EXPECT_EQ(verdict_after(result(said)).kind, Kind::invalid) << said;
    }
  }
  node.answer("getblockheader", error(-5, "Block not found"));
  EXPECT_EQ(verdict_after(result("rejected: already have block (orphan) 00")).kind,
            Kind::unavailable);
}

TEST_F(RpcValidatorTest, AFaultInBtcdsWordsCountsOnlyIfItCannotBeADescendants) {
  const monitor::Response said = result("rejected: coinbase transaction for block pays 51");
  node.answer("getblockheader", error(-32603, "block is not in the main chain"));
  EXPECT_EQ(verdict_after(said).kind, Kind::unavailable);
  place("valid-fork", "active");
  EXPECT_EQ(verdict_after(said).kind, Kind::invalid);
}

TEST_F(RpcValidatorTest, ABodyWithoutItsWitnessesIsJudgedByItsBytesAndNotItsHash) {
  const miner::Draft coinbase{
      .inputs = {{}}, .outputs = {{0, from_hex("6a24aa21a9ed" + std::string(64, '0')).value()}}};
  const ledger::TxPtr tx = ledger::parse_transaction(encode(coinbase.fields()));
  Bytes bytes;
  append_plain(bytes, ledger::Header{.merkle_root = tx->txid()});
  bytes.push_back(1);
  append(bytes, tx->bytes());
  EXPECT_EQ(ledger::parse_block(bytes).fault, ledger::BodyFault::wrong_witness_commitment);
  witness_time = ledger::kNoWitnessTime;
  block = ledger::parse_block(bytes, {}, witness_time).block;
  ASSERT_NE(block, nullptr);
  hash = block->hash().hex();

  EXPECT_EQ(verdict_after(result("bad-witness-nonce-size")).kind, Kind::wrong_body);
  EXPECT_EQ(verdict_after(result("block-script-verify-flag-failed")).kind, Kind::wrong_body);
  place("active");
  node.answer("getblock", result(to_hex(bytes) + "00"));
  EXPECT_EQ(verdict_after(result(nullptr)).kind, Kind::wrong_body);
  node.answer("getblock", result(to_hex(bytes)));
  EXPECT_EQ(verdict_after(result("duplicate")).kind, Kind::valid);
}

TEST_F(RpcValidatorTest, WitnessesFromBeforeTheirTimeAreValidOnlyIfTheNodeHasJudgedThem) {
  block = small_miner().mine({.bytes = 2000}).block;
  hash = block->hash().hex();
  witness_time = block->header().time + 1;
  EXPECT_EQ(verdict_after(error(-22, "Block decode failed")).kind, Kind::wrong_body);
  EXPECT_EQ(verdict_after(result("bad-blk-length")).kind, Kind::wrong_body);
  EXPECT_EQ(verdict_after(result("bad-cb-amount")).kind, Kind::invalid);

  // It stays on a side branch, where the node has had another body first.
  node.answer("submitblock", result("duplicate-inconclusive"));
  RpcValidator validator({node.url()}, witness_time);
  EXPECT_EQ(validator.verdict(*block).kind, Kind::inconclusive);
  place("active");
  node.answer("getblock", result("00"));
  EXPECT_EQ(validator.verdict(*block).kind, Kind::wrong_body);

  EXPECT_EQ(verdict_after(result("duplicate")).kind, Kind::wrong_body);
  EXPECT_EQ(verdict_after(result(nullptr)).kind, Kind::valid);
  node.answer("getblock", error(-1, "Block not available (pruned data)"));
  for (const auto& [first_height, kind] : {std::pair{7, Kind::valid}, {8, Kind::wrong_body}}) {
    json rules{{"height", 7}};
    rules["deployments"]["segwit"]["height"] = first_height;
    node.answer("getdeploymentinfo", result(rules));
    EXPECT_EQ(verdict_after(result("duplicate")).kind, kind) << first_height;
  }
  node.answer("getdeploymentinfo", {503, "Work queue depth exceeded"});
  EXPECT_EQ(verdict_after(result("duplicate")).kind, Kind::unavailable);
  for (const monitor::Response& refusal : {error(-32601, "Method not found"), {403, ""}}) {
    node.answer("getdeploymentinfo", refusal);
    EXPECT_EQ(verdict_after(result("duplicate")).kind, Kind::body_unknown) << refusal.status;
  }
  --witness_time;
  EXPECT_EQ(verdict_after(result("duplicate")).kind, Kind::valid);
}

TEST_F(RpcValidatorTest, NoNumberOfStaleTipsHoldsASideBranchUp) {
  json tips(rpc::kMostJsonValues / 4, {{"hash", "other"}, {"status", "valid-fork"}});
  tips.push_back({{"hash", hash}, {"status", "valid-fork"}});
  node.answer("getchaintips", result(tips));
  EXPECT_EQ(verdict_after(result("duplicate")).kind, Kind::valid);
  node.answer("getchaintips", {200, std::string(rpc::kMostAnswerBytes + 1, ' ')});
  EXPECT_EQ(verdict_after(result("duplicate")).kind, Kind::inconclusive);
}

TEST_F(RpcValidatorTest, NoOtherAnswerDecidesAndEachSaysWhy) {
  place("active");
  for (const auto& [response, reason] :
       {std::pair{error(-28, "Loading block index"), "Loading block index"},
        {{401, ""}, "refuses the credentials"},
        {{503, "Work queue depth exceeded"}, "status 503"},
        {{200, "{}"}, "not JSON-RPC"},
        {result(true), "unexpected form"}}) {
    const store::Verdict verdict = verdict_after(response);
    EXPECT_EQ(verdict.kind, Kind::unavailable) << reason;
    EXPECT_THAT(verdict.reason, HasSubstr(reason));
  }
  node.answer("getblockheader", error(-5, "Block not found"));
  EXPECT_EQ(verdict_after(result(nullptr)).kind, Kind::unavailable);
}

TEST_F(RpcValidatorTest, ASilentOrAbsentNodeHoldsTheBlockBack) {
  const std::string gone = MockNode().url();
  for (const std::string& url : {node.url(), gone}) {
    const store::Verdict verdict = RpcValidator({url}, 0, 100ms).verdict(*block);
    EXPECT_EQ(verdict.kind, Kind::unavailable);
    EXPECT_THAT(verdict.reason, HasSubstr("did not answer submitblock"));
  }
}

TEST_F(RpcValidatorTest, ALoserIsSentAgainOnlyIfTheNodeForgotItAndIsValidOnceItWins) {
  node.answer("submitblock", result("inconclusive"));
  RpcValidator validator({node.url()}, 0);
  EXPECT_EQ(validator.verdict(*block).kind, Kind::inconclusive);
  EXPECT_EQ(validator.verdict(*block).kind, Kind::inconclusive);
  EXPECT_EQ(node.submissions().size(), 1);
  node.answer("getblockheader", error(-5, "Block not found"));
  validator.verdict(*block);
  EXPECT_EQ(node.submissions().size(), 2);
  node.answer("getblockheader", result({{"height", 1}}));
  place("active");
  EXPECT_EQ(validator.verdict(*block).kind, Kind::valid);
}

// Bitcoin Core, whose tip has as much work as `rival`, and more than any other block.
class RaceInCore : public RpcValidatorTest {
 protected:
  RaceInCore() {
    node.answer("submitblock", result("inconclusive"));
    node.answer("getbestblockhash", result("tip"));
    node.answer_by("getblockheader", [this](const json& params) {
      const bool level = params[0] == "tip" || params[0] == rival->hash().hex();
      return result({{"height", 1}, {"confirmations", -1}, {"chainwork", level ? "04" : "02"}});
    });
    node.answer_by("preciousblock", [this](const json& params) {
      ++preferences;
      judged = judged || params[0] == rival->hash().hex();
      on_own_tip = params[0] == "tip";
      return result(nullptr);
    });
    node.answer_by("getchaintips", [this](const json& /*params*/) {
      const char* status = !judged ? "valid-headers" : is_valid ? "valid-fork" : "invalid";
      return result(json::array({{{"hash", rival->hash().hex()}, {"status", status}}}));
    });
  }

  const ledger::BlockPtr rival = small_miner().prefix()[1];  // a child of `block`
  std::atomic<bool> is_valid = true;
  std::atomic<bool> judged = false;
  std::atomic<bool> on_own_tip = true;
  std::atomic<int> preferences = 0;
  RpcValidator validator{{node.url()}, 0};
};

TEST_F(RaceInCore, TheLosingBranchIsValidatedOnceItIsLevelAndTheNodeKeepsItsTip) {
  EXPECT_EQ(validator.verdict(*block).kind, Kind::inconclusive);
  EXPECT_EQ(preferences, 0);
  EXPECT_EQ(validator.verdict(*rival).kind, Kind::valid);
  EXPECT_EQ(validator.verdict(*block).kind, Kind::valid);
  EXPECT_TRUE(on_own_tip);
}

TEST_F(RaceInCore, SoIsAllOfABranchThatWasOnceTheNodesChain) {
  judged = true;
  EXPECT_EQ(validator.verdict(*block).kind, Kind::inconclusive);
  EXPECT_EQ(validator.verdict(*rival).kind, Kind::valid);
  EXPECT_EQ(validator.verdict(*block).kind, Kind::valid);
  EXPECT_EQ(preferences, 0);
}

TEST_F(RaceInCore, AnInvalidLoserIsRejectedAndVouchesForNoAncestor) {
  is_valid = false;
  EXPECT_EQ(validator.verdict(*block).kind, Kind::inconclusive);
  EXPECT_EQ(validator.verdict(*rival).kind, Kind::invalid);
  EXPECT_EQ(validator.verdict(*block).kind, Kind::inconclusive);
}

TEST_F(RaceInCore, ANodeThatRefusesTheCallHoldsNoBranchUp) {
  for (const monitor::Response& refusal : {error(-32601, "Method not found"), {403, ""}}) {
    node.answer("preciousblock", refusal);
    EXPECT_EQ(RpcValidator({node.url()}, 0).verdict(*rival).kind, Kind::inconclusive);
  }
}

TEST_F(RpcValidatorTest, FollowsACookieFileThatComesAndChanges) {
  const Scratch scratch;
  node.answer("submitblock", result("bad"));
  RpcValidator validator({node.url(), scratch / "cookie"}, 0);
  EXPECT_THAT(validator.verdict(*block).reason, HasSubstr("cookie"));
  scratch.write("cookie", "a:b");
  validator.verdict(*block);
  scratch.write("cookie", "\xEF\xBB\xBFuser:pass\r\n");
  validator.verdict(*block);
  ASSERT_EQ(node.submissions().size(), 2);
  EXPECT_EQ(node.submissions()[0].authorization, "Basic YTpi");
  EXPECT_EQ(node.submissions()[1].authorization, "Basic dXNlcjpwYXNz");
}

TEST(RpcValidator, RefusesABadUrl) {
  for (const char* url : {"", "127.0.0.1:8332", "https://a:1", "http://a", "http://a:99999"}) {
    EXPECT_THAT([&] { RpcValidator({url}, 0); }, Refuses("must look like")) << url;
  }
  EXPECT_THAT([] { RpcValidator({"http://a:b@c:1"}, 0); }, Refuses("credentials file"));
  EXPECT_NO_THROW(RpcValidator({"http://[::1]:8332/wallet/a"}, 0));
}

}  // namespace
}  // namespace tessera::validator
