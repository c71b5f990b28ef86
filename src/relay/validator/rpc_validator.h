// An operator's own full node as a relay's validator.
//
// What a node says to `submitblock` never proves a block valid: on a side branch one node answers
// "inconclusive" and another null, with no signature checked, and a second try gets "duplicate"
// whatever the block is worth. So a block is valid only when the node then shows it on its active
// chain, or as the end of a branch that it calls "valid-fork". It is invalid only when the node
// names a fault that time cannot mend. All else holds the block back, with the reason.
//
// A node may add a missing witness nonce to what it is sent, and so accept other bytes than ours.
// That cannot happen here: a ledger::Block with a commitment always has its nonce.
#pragma once

#include <unordered_set>

#include "rpc/json_rpc.h"
#include "settings/relay_config.h"
#include "store/validator.h"

namespace tessera::validator {

class RpcValidator : public store::Validator {
 public:
  // For each call. The slowest node tried needs 2 s for 1.5 MB, so 6 s for the largest block. A
  // node that needs longer goes on, and a later call collects its verdict.
  static constexpr Duration kDefaultTimeout = 10s;

  // Throws InputError for a malformed URL. The node need not be running.
  explicit RpcValidator(const settings::ValidatorSettings& settings,
                        Duration timeout = kDefaultTimeout);

  // May also be called for the descendants of an inconclusive block, parents first: the node
  // validates a branch only once it has more work than its own.
  store::Verdict verdict(const ledger::Block& block) override;

 private:
  rpc::Answer send(const ledger::Block& block) const;
  // Nothing if the node took the block or had it already.
  std::optional<store::Verdict> submit(const ledger::Block& block) const;
  // Nothing if the node does not know the block.
  std::optional<store::Verdict> standing(const ledger::Hash& block) const;
  // For a block that the node took without complaint, and does not know.
  store::Verdict verdict_on_dropped(const ledger::Block& block) const;

  rpc::JsonRpc node_;
  std::unordered_set<ledger::Hash>
      inconclusive_;  // The node has these, so they are not sent again.
};

}  // namespace tessera::validator
