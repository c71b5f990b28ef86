// JSON-RPC as pool software sends it, and the answers to `submitblock` (BIP 22).
#pragma once

#include <nlohmann/json.hpp>

#include "bridge/coming_block.h"
#include "bridge/node_rpc.h"
#include "client/client.h"

namespace tessera::bridge {

// JSON-RPC's error codes, and Bitcoin Core's.
enum class RpcError : int16_t {
  not_json = -32700,
  not_a_call = -32600,
  no_such_method = -32601,
  internal = -32603,
  undecodable_block = -22,
  usage = -1,  // Pool software calls submitblock with no block, and expects this.
};

// The caller's credentials are wrong, or do not allow the call.
inline bool is_denial(const monitor::Response& response) {
  return response.status == 401 || response.status == 403;
}

// What has become of a pool's block so far.
struct BlockStanding {
  std::optional<client::SubmitResult> relays;
  NodeVerdict node;
  bool is_duplicate = false;  // The relays or an earlier call had it.
  bool is_validated = false;  // by a relay, at any time

  bool is_saved() const { return relays && relays->state == client::SubmitResult::State::saved; }
};

// Either `block` is set, or one or both of `for_node` and `refusal`. With both, the node's answer
// counts, if there is one.
struct PoolCall {
  std::string id = "null";  // as it is written
  bool version_2 = false;
  bool is_notification = false;  // JSON-RPC 2.0 has no answer to a call without an id.
  std::string method;
  // To be submitted. Like a node, the bridge adds the coinbase's witness nonce if it was left out.
  ledger::BlockPtr block;
  // Set if BIP 141 may not be in force yet, so that either form may be the valid one. The relays
  // get this one if they reject `block`.
  ledger::BlockPtr other_form;
  std::string more_params;  // As NodeRpc::submit() takes them. BIP 22 has a work id there.
  // Any other call, as it is written, but with one method, so the node cannot read another.
  std::string for_node;
  std::optional<monitor::Response> refusal;
  bool asks_for_tip = false;     // for its hash alone
  bool asks_for_height = false;  // alone
  bool asks_for_info = false;    // See tip_answers.h.
  std::optional<ledger::Height> asks_for_hash_at;
  bool depends_on_tip = false;
  bool gives_solution = false;  // to the node alone, which has the rest of the block
  bool only_waits = false;      // for a block or for work, so that it may be ended at any time
  // Set if it asks for a template: all that the template depends on.
  std::optional<std::string> template_terms;
  std::string long_poll;     // its id
  std::string without_poll;  // `for_node` of a long poll, as a call that is answered at once

  // The answer names a tip.
  bool asks_for_work() const { return asks_for_tip || template_terms; }
  bool tells_tip() const { return asks_for_tip || asks_for_height || asks_for_info; }
  monitor::Response answer(const BlockStanding& standing) const;
  monitor::Response result(const nlohmann::json& value) const;
  // For a long result, which is written only once: what precedes it, and the answer from both.
  std::string opening() const;
  static monitor::Response closed(std::string text);
  monitor::Response error(RpcError code, std::string_view message) const;
};

struct PoolRequest {
  static constexpr size_t kMostCalls = 1000;

  // Takes untrusted text. What cannot be read becomes one refused call. `block` may have read some
  // of it.
  PoolRequest(std::string_view body, const ledger::ChainParams& chain,
              ComingBlock block = ComingBlock());
  // The whole answer, from one for each call.
  monitor::Response join(std::vector<monitor::Response> answers) const;

  bool is_batch = false;
  std::vector<PoolCall> calls;

 private:
  // Returns whether `lifted`, which has been taken out of the body, is a call's block. It may be
  // null.
  bool read(std::string_view body, ComingBlock* lifted, const ledger::ChainParams& chain);
};

}  // namespace tessera::bridge
