#include "bridge/pool_rpc.h"

#include "runner/screen.h"

namespace tessera::bridge {
namespace {

using nlohmann::json;

// JSON-RPC's error codes, and Bitcoin Core's.
constexpr int kParseError = -32700;
constexpr int kNoSuchMethod = -32601;
constexpr int kBadParameters = -32602;
constexpr int kUndecodable = -22;

// A pool that builds on a block template may send the coinbase without its witness, which is then
// one item of 32 zeroes. `block` must be well formed.
Bytes with_witness_nonce(ByteView block) {
  static constexpr std::array<uint8_t, 34> kWitness{1, 32};
  Reader in(block);
  in.get<ledger::Header>();
  in.compact_size();
  Bytes out(block.begin(), in.rest().begin());
  ledger::TxFields coinbase;
  ledger::read_transaction(in, coinbase);
  if (!coinbase.has_witness()) coinbase.inputs.at(0).witness = kWitness;
  append(out, ledger::encode(coinbase));
  append(out, in.rest());
  return out;
}

monitor::Response to_response(unsigned status, const json& body) {
  return {status, body.dump(-1, ' ', false, json::error_handler_t::replace) + "\n",
          "application/json"};
}

}  // namespace

PoolCall::PoolCall(std::string_view body, const ledger::ChainParams& chain) {
  json call = json::parse(body, nullptr, false);
  if (!call.is_object()) {
    refusal_ = error(400, kParseError, "The request must be one JSON-RPC call");
    return;
  }
  if (call["id"].is_primitive()) id_ = std::move(call["id"]);
  version_2_ = call["jsonrpc"] == "2.0";
  json& params = call["params"];
  const json hex = params.is_array()    ? std::move(params[0])
                   : params.is_object() ? std::move(params["hexdata"])
                                        : json();
  if (call["method"] != "submitblock") {
    refusal_ = error(404, kNoSuchMethod, "Method not found: the bridge takes only submitblock");
  } else if (!hex.is_string()) {
    refusal_ = error(400, kBadParameters, "submitblock takes the block as hexadecimal text");
  } else {
    read_block(hex.get<std::string_view>(), chain);
  }
}

void PoolCall::read_block(std::string_view hex, const ledger::ChainParams& chain) {
  const Bytes bytes = from_hex(hex).value_or(Bytes{});
  ledger::ParsedBlock parsed = ledger::parse_block(bytes);
  if (parsed.fault == ledger::BodyFault::wrong_witness_commitment) {
    parsed = ledger::parse_block(with_witness_nonce(bytes));
  }
  if (parsed.fault == ledger::BodyFault::malformed) {
    refusal_ = error(500, kUndecodable, "Block decode failed");
  } else if (const auto rejection = runner::screen(parsed, chain)) {
    refusal_ = result(*rejection);
  } else {
    block_ = std::move(parsed.block);
  }
}

monitor::Response PoolCall::answer(const client::SubmitResult& outcome) const {
  using State = client::SubmitResult::State;
  if (outcome.state == State::saved) return result(nullptr);
  return result(outcome.state == State::rejected ? outcome.reason : "inconclusive");
}

monitor::Response PoolCall::result(json value) const {
  json body{{"result", std::move(value)}, {"id", id_}};
  version_2_ ? body["jsonrpc"] = "2.0" : body["error"] = nullptr;
  return to_response(200, body);
}

monitor::Response PoolCall::error(unsigned status, int code, std::string_view message) const {
  json body{{"error", {{"code", code}, {"message", message}}}, {"id", id_}};
  version_2_ ? body["jsonrpc"] = "2.0" : body["result"] = nullptr;
  return to_response(version_2_ ? 200 : status, body);
}

}  // namespace tessera::bridge
