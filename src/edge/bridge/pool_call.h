// JSON-RPC as pool software sends it, and the answers to `submitblock` (BIP 22).
#pragma once

#include <nlohmann/json.hpp>

#include "client/client.h"
#include "monitor/http.h"

namespace tessera::bridge {

// JSON-RPC's error codes, and Bitcoin Core's.
enum class RpcError : int16_t {
  not_json = -32700,
  not_a_call = -32600,
  no_such_method = -32601,
  bad_parameters = -32602,
  internal = -32603,
  undecodable_block = -22,
};

// Exactly one of `block`, `for_node` and `refusal` is set.
struct PoolCall {
  nlohmann::json id;
  bool version_2 = false;
  std::string method;
  // To be submitted. Like a node, the bridge adds the coinbase's witness nonce if it was left out.
  ledger::BlockPtr block;
  // Any other method's call. It is written anew, so the node cannot read it differently.
  std::string for_node;
  std::optional<monitor::Response> refusal;

  // null: saved. "inconclusive": not confirmed yet. `is_duplicate`: the relays had it before.
  monitor::Response answer(const client::SubmitResult& outcome, bool is_duplicate) const;
  monitor::Response result(nlohmann::json value) const;
  monitor::Response error(RpcError code, std::string_view message) const;
};

struct PoolRequest {
  static constexpr size_t kMostCalls = 1000;

  // Takes untrusted text. What cannot be read becomes one refused call.
  PoolRequest(std::string_view body, const ledger::ChainParams& chain);
  // The whole answer, from one for each call.
  monitor::Response join(std::vector<monitor::Response> answers) const;

  bool is_batch = false;
  std::vector<PoolCall> calls;
};

}  // namespace tessera::bridge
