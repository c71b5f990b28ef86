#include "bridge/pool_rpc.h"

#include "runner/chains.h"

namespace tessera::bridge {
namespace {

using nlohmann::json;
using State = client::SubmitResult::State;

PoolCall call_with(ByteView block) {
  return {json{{"id", 7}, {"method", "submitblock"}, {"params", {to_hex(block), "x"}}}.dump(),
          kRegtest};
}
json body_of(const monitor::Response& response) { return json::parse(response.body); }

TEST(PoolCall, AnswersAsANodeDoes) {
  const miner::Mined mined = small_miner().mine({.bytes = 2000});
  const PoolCall call = call_with(mined.bytes);
  EXPECT_EQ(call.block()->hash(), mined.hash);
  EXPECT_EQ(body_of(call.answer({.state = State::saved})),
            (json{{"id", 7}, {"result", nullptr}, {"error", nullptr}}));
  EXPECT_EQ(body_of(call.answer({.state = State::timed_out}))["result"], "inconclusive");
  EXPECT_EQ(body_of(call.answer({.state = State::rejected, .reason = "why"}))["result"], "why");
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
  EXPECT_TRUE(std::ranges::equal(call_with(sent).block()->bytes(), mined.bytes));
}

TEST(PoolCall, RefusesWhatCannotBeSubmitted) {
  const auto code = [](std::string_view body) {
    const PoolCall call(body, kRegtest);
    EXPECT_FALSE(call.block());
    return body_of(call.refusal())["error"]["code"];
  };
  EXPECT_EQ(code("{"), -32700);
  EXPECT_EQ(code(R"({"method":"getblocktemplate"})"), -32601);
  EXPECT_EQ(code(R"({"method":"submitblock","params":[]})"), -32602);
  EXPECT_EQ(code(R"({"method":"submitblock","params":{"hexdata":"0z"},"jsonrpc":"2.0"})"), -22);
  EXPECT_EQ(code(R"({"method":"submitblock","params":[)" + std::string(200'000, '[') +
                 std::string(200'000, ']') + "]}"),
            -32602);
  const PoolCall call = call_with(small_miner().mine({.flaw = miner::Flaw::no_work}).bytes);
  EXPECT_FALSE(call.block());
  EXPECT_EQ(body_of(call.refusal())["result"], "the header lacks proof of work");
}

}  // namespace
}  // namespace tessera::bridge
