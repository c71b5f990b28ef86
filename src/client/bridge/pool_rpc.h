// The JSON-RPC call by which pool software hands over a block: `submitblock`, as in BIP 22.
#pragma once

#include <nlohmann/json.hpp>

#include "client/client.h"
#include "monitor/http.h"

namespace tessera::bridge {

class PoolCall {
 public:
  // Takes untrusted text. Like a node, it adds the coinbase's witness nonce if the pool left it
  // out.
  PoolCall(std::string_view body, const ledger::ChainParams& chain);

  // Null if there is nothing to submit; refusal() is then the answer.
  const ledger::BlockPtr& block() const { return block_; }
  const monitor::Response& refusal() const { return refusal_; }

  // null: saved. "inconclusive": not confirmed yet. Any other text: the reason for rejection.
  monitor::Response answer(const client::SubmitResult& outcome) const;

 private:
  monitor::Response result(nlohmann::json value) const;
  monitor::Response error(unsigned status, int code, std::string_view message) const;
  void read_block(std::string_view hex, const ledger::ChainParams& chain);

  nlohmann::json id_;
  bool version_2_ = false;
  ledger::BlockPtr block_;
  monitor::Response refusal_;
};

}  // namespace tessera::bridge
