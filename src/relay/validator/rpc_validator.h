// An operator's own full node as a relay's validator. Either verdict takes positive evidence, and
// all else holds the block back, with the reason.
//
// Valid: the node shows the block on its active chain, or as the end of a "valid-fork" in Bitcoin
// Core's sense. What it says to `submitblock` never proves that: on a side branch one node answers
// "inconclusive" and another null, with no signature checked. A side block is also valid if
// ValidatedLog says that the node once showed these very bytes so.
//
// The loser of a race: Bitcoin Core validates it when told to prefer it (`preciousblock`), and is
// then told to prefer its tip again. Other nodes have no such call, and none judges a branch with
// less work than its own.
//
// Behind: Bitcoin Core has headers before bodies, and answers for a block above a gap as for a
// race's loser. But that block has more work than its tip, or its branch is "headers-only".
//
// Invalid: the node names a fault in known words (node_words.h), or marks the block's branch so.
// It lists only the ends of branches, so when it has a new invalid one, side blocks are sent again.
//
// A node speaks of hashes. Where a hash leaves the witnesses in doubt, these bytes count as valid
// only if the node has just accepted them, or its copy is read back and is the same. A fault that
// the other body may not have counts only against the bytes. A node that has pruned its copy is
// asked from which height BIP141 is in force. Only Bitcoin Core can say. If it does not, the
// choice between the two bodies is left to the caller.
#pragma once

#include <unordered_map>

#include "rpc/json_rpc.h"
#include "settings/relay_config.h"
#include "store/validator.h"
#include "validator/node_words.h"
#include "validator/validated_log.h"

namespace tessera::validator {

class RpcValidator : public store::Validator {
 public:
  // For each call. The slowest node tried needs 2 s for 1.5 MB, so 6 s for the largest block. A
  // node that needs longer goes on, and a later call collects its verdict.
  static constexpr Duration kDefaultTimeout = 10s;

  // `witness_time` is the chain's. Throws InputError for a malformed URL. The node need not be
  // running. `log` is the file of ValidatedLog.
  RpcValidator(const settings::ValidatorSettings& settings, uint32_t witness_time,
               Duration timeout = kDefaultTimeout, std::filesystem::path log = {});

  // May also be called for the descendants of an inconclusive block, parents first: the node
  // validates a branch only once it has more work than its own.
  store::Verdict verdict(const ledger::Block& block) override;

 private:
  // Where a block stands in the node.
  enum class Place : uint8_t { unknown, validated, side_branch, above_gap, invalid };
  struct Standing {
    Place place = Place::unknown;
    ledger::Height active_at = 0;  // if it is on the active chain
    size_t invalid_branches = 0;   // of the node's, if it is not
  };
  struct SideBlock {
    ledger::Hash parent;
    size_t invalid_branches = 0;  // when it was sent
    bool validated = false;       // with a descendant, so that no list of tips shows it
  };

  // Returns the node's words, which are empty for null.
  std::string submit(const ledger::Block& block) const;
  Standing standing_of(const ledger::Hash& block) const;
  Place place_of(const ledger::Hash& block) const { return standing_of(block).place; }
  Place try_as_tip(const ledger::Block& block, Place place);
  // Brings its remembered ancestors up to date.
  void note_place(const ledger::Block& block, Place place);
  // Nothing unless the block is on the node's active chain.
  std::optional<bool> is_tip(const ledger::Hash& block) const;
  store::Verdict judge(const ledger::Block& block, std::string_view words, Place place) const;
  store::Verdict rejected(const ledger::Block& block, std::string_view reason,
                          Meaning meaning = Meaning::fault) const;
  store::Verdict compare_bytes(const ledger::Block& block) const;
  std::optional<bool> needs_witnesses(const ledger::Hash& block) const;
  bool was_discarded(const ledger::Block& block) const;

  rpc::JsonRpc node_;
  uint32_t witness_time_;
  ValidatedLog validated_;
  // The node has these, so they are not sent again.
  std::unordered_map<ledger::Hash, SideBlock> on_side_branches_;
};

}  // namespace tessera::validator
