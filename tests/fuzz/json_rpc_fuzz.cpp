// Any request from pool software gets an answer that a JSON-RPC client can read, and any text from
// a validating node is an answer or none.
#include "bridge/pool_call.h"
#include "rpc/json_rpc.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tessera;
  static const auto kChain = ledger::ChainParams::regtest();
  const std::string text(data, data + size);
  rpc::parse_answer(text);
  const std::string as_block =
      R"({"method":"submitblock","params":[")" + to_hex({data, size}) + "\"]}";
  for (const std::string& body : {text, as_block}) {
    const bridge::PoolRequest request(body, kChain);
    for (const bridge::PoolCall& call : request.calls) {
      assert(!!call.block != (!call.for_node.empty() || call.refusal));
      assert(rpc::parse_answer(call.refusal.value_or(call.answer({})).body));
    }
  }
  return 0;
}
