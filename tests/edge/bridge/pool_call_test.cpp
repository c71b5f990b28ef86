#include "bridge/pool_call.h"

#include "rpc/json.h"
#include "runner/chains.h"

namespace tessera::bridge {
namespace {

using nlohmann::json;
using State = client::SubmitResult::State;

PoolCall only_call(std::string_view body) { return PoolRequest(body, kRegtest).calls.at(0); }
PoolCall call_with(ByteView block) {
  return only_call(
      json{{"id", 7}, {"method", "submitblock"}, {"params", {to_hex(block), "x"}}}.dump());
}
json body_of(const monitor::Response& response) { return json::parse(response.body); }

TEST(PoolCall, AnswersAsANodeDoes) {
  const miner::Mined mined = small_miner().mine({.bytes = 2000});
  const PoolCall call = call_with(mined.bytes);
  EXPECT_EQ(call.block->hash(), mined.hash);
  EXPECT_EQ(call.more_params, ",\"x\"");
  const client::SubmitResult saved{.state = State::saved};
  const client::SubmitResult rejected{.state = State::rejected, .reason = "why"};
  const auto result = [&](const BlockStanding& standing) {
    return body_of(call.answer(standing))["result"];
  };
  const auto node = [](const json& said) {
    return NodeVerdict::of({200, json{{"result", said}}.dump()});
  };
  EXPECT_EQ(body_of(call.answer({saved})),
            (json{{"id", 7}, {"result", nullptr}, {"error", nullptr}}));
  EXPECT_EQ(result({client::SubmitResult{.state = State::timed_out}}), "inconclusive");
  EXPECT_EQ(result({rejected}), "why");
  EXPECT_EQ(result({.relays = saved, .is_duplicate = true}), "duplicate");

  EXPECT_EQ(result({.node = node(nullptr)}), nullptr);
  EXPECT_EQ(result({rejected, node(nullptr)}), nullptr);
  // The relays' copy may reach the node first. And a node calls a bad side block a duplicate.
  EXPECT_EQ(result({saved, node("duplicate")}), nullptr);
  EXPECT_EQ(result({rejected, node("duplicate")}), "why");
  EXPECT_EQ(result({.node = node("bad-txns-duplicate")}), "bad-txns-duplicate");
  EXPECT_FALSE(node("bad-txns-duplicate").has_block());
  EXPECT_TRUE(node("rejected: duplicate").has_block());

  for (const char* behind : {"prev-blk-not-found", "rejected: bad-prevblk",
                             "rejected: already have block (orphan) 00", "inconclusive"}) {
    EXPECT_EQ(result({.node = node(behind)}), "inconclusive") << behind;
  }
  EXPECT_EQ(result({.node = node("rejected: duplicate")}), "duplicate-inconclusive");
  EXPECT_EQ(result({.node = node("time-too-new"), .is_validated = true}), "inconclusive");
  for (const monitor::Response& trouble :
       {monitor::Response{413},
        {500, R"({"error":{"code":-10,"message":"in initial sync"}})"},
        {500, R"({"error":{"code":-25,"message":"Disk space is too low!"}})"},
        {200, R"({"result":"rejected: write 0001.fdb: no space left on device"})"},
        {200, R"({"result":false})"}}) {
    EXPECT_EQ(result({.node = NodeVerdict::of(trouble)}), "inconclusive") << trouble.body;
    EXPECT_FALSE(NodeVerdict::of(trouble).is_final()) << trouble.body;
  }
}

TEST(PoolCall, ANotificationHasNoAnswer) {
  const auto answer_to = [](const std::string& body) {
    const PoolRequest request(body, kRegtest);
    std::vector<monitor::Response> answers;
    answers.reserve(request.calls.size());
    for (const PoolCall& call : request.calls) answers.push_back(call.result(5));
    const monitor::Response whole = request.join(answers);
    return std::pair(whole.status, whole.body);
  };
  const std::string notification = R"({"jsonrpc":"2.0","method":"ping"})";
  EXPECT_THAT(answer_to(notification), testing::Pair(204, ""));
  EXPECT_THAT(answer_to("[" + notification + "]"), testing::Pair(204, ""));
  EXPECT_THAT(answer_to("[" + notification + R"(,{"jsonrpc":"2.0","method":"ping","id":null}])"),
              testing::Pair(200, R"([{"jsonrpc":"2.0","id":null,"result":5}])"
                                 "\n"));
  EXPECT_EQ(answer_to(R"({"method":"ping"})").first, 200);
}

TEST(PoolCall, IsPassedOnAsItIsWrittenButWithOneMethod) {
  const std::string params = R"([ {"b":0.00410276, "a\"],":1E2}, 123456789012345678901234567890 ])";
  const PoolRequest request(
      R"( [ 1, { "method":"stop", "id" : 1.10, "m\u0065thod":"sendmany", "METHOD":"stop", "params":)" +
          params + " } ]",
      kRegtest);
  const PoolCall& call = request.calls.at(1);
  EXPECT_EQ(call.for_node, R"({"method":"sendmany","id":1.10,"params":)" + params + "}");
  EXPECT_THAT(call.result(nullptr).body, testing::HasSubstr(R"("id":1.10,)"));
  EXPECT_EQ(only_call(R"({"method":"submitblock","params":[")" +
                      to_hex(small_miner().mine().bytes) + "\"," + params + "]}")
                .more_params,
            "," + params);
}

TEST(PoolCall, ABlockBeyondTheRostersLimitIsLeftToTheNode) {
  ledger::ChainParams strict = kRegtest;
  strict.max_block_bytes = 1000;
  const json asked{{"method", "submitblock"},
                   {"params", {to_hex(small_miner().mine({.bytes = 2000}).bytes), 1}}};
  const PoolCall call = PoolRequest(asked.dump(), strict).calls.at(0);
  EXPECT_FALSE(call.block);
  EXPECT_EQ(call.for_node, asked.dump());
}

TEST(PoolCall, AddsAMissingWitnessNonce) {
  const miner::Mined mined = small_miner().mine({.bytes = 2000});
  const ledger::BlockTx& first = mined.block->transactions()[0];
  ledger::TxFields coinbase = ledger::fields_of(mined.block->bytes(first));
  coinbase.inputs[0].witness = {};
  Bytes sent(mined.bytes.begin(), mined.bytes.begin() + first.offset);
  append(sent, ledger::encode(coinbase));
  append(sent, ByteView(mined.bytes).subspan(first.offset + first.size));
  ASSERT_FALSE(ledger::parse_block(sent).block);
  EXPECT_TRUE(std::ranges::equal(call_with(sent).block->bytes(), mined.bytes));
  EXPECT_FALSE(call_with(sent).other_form);
}

TEST(PoolCall, RefusesWhatCannotBeSubmitted) {
  const auto code = [](std::string_view body) {
    const PoolCall call = only_call(body);
    EXPECT_FALSE(call.block);
    return body_of(call.refusal.value())["error"]["code"];
  };
  EXPECT_EQ(code("{"), -32700);
  EXPECT_EQ(code("[]"), -32600);
  EXPECT_EQ(code(json(std::vector(PoolRequest::kMostCalls + 1, 0)).dump()), -32600);
  EXPECT_EQ(code(json(std::vector(rpc::kMostJsonValues + 1, 0)).dump()), -32700);
  EXPECT_EQ(code(R"({"method":"submitblock","params":["the block"]})"), -22);
  EXPECT_EQ(code(R"({"method":"submitblock","params":[]})"), -1);
  EXPECT_EQ(code(R"({"method":"submitblock","params":{"hexdata":"0z"},"jsonrpc":"2.0"})"), -22);
  EXPECT_EQ(code(R"({"method":"submitblock","params":[)" + std::string(200'000, '[') +
                 std::string(200'000, ']') + "]}"),
            -32700);
  const PoolCall call = call_with(small_miner().mine({.flaw = miner::Flaw::no_work}).bytes);
  EXPECT_FALSE(call.block);
  EXPECT_EQ(body_of(call.refusal.value())["result"], "high-hash");
}

TEST(PoolCall, LongTextsBesideABlockStayWhereTheyAre) {
  const auto blocks = small_miner().prefix();
  const std::string text = std::string(200, '[') + "\\\"\\" + std::string(200, 'a');
  const json other{{"method", "other"}, {"params", {text, 0.1}}};
  const json first{{"method", "submitblock"}, {"params", {to_hex(blocks[0]->bytes())}}};
  const json second{{"method", "submitblock"},
                    {"id", text},
                    {"params", {{"hexdata", to_hex(blocks[1]->bytes())}}}};
  std::vector<json> batch{other, first, second};
  std::ranges::sort(batch);
  do {
    const PoolRequest request(json(batch).dump(1), kRegtest);
    ASSERT_EQ(request.calls.size(), 3);
    for (size_t i = 0; i < 3; ++i) {
      const PoolCall& call = request.calls[i];
      EXPECT_EQ(call.for_node.empty() ? json() : json::parse(call.for_node),
                batch[i] == other ? other : json());
      EXPECT_EQ(call.id, (batch[i] == second ? json(text) : json()).dump());
      if (batch[i] == other) continue;
      EXPECT_EQ(call.block->hash(), blocks[batch[i] == first ? 0 : 1]->hash());
    }
  } while (std::ranges::next_permutation(batch).found);
}

}  // namespace
}  // namespace tessera::bridge
