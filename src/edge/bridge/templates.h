// Block templates (BIP 22): reading a node's, and making an empty one for a later tip from it.
//
// An empty template must be valid. So each field either follows from the chain's rules, which the
// node's template has been seen to obey, or is copied where it cannot have changed:
//
//   height, bits, target, mintime   By the rules, also at a retarget.
//   coinbasevalue                   The node's less its fees, if that is the roster's reward, and
//                                   no halving lies between.
//   version, rules, limits          Copied, unless a soft fork that binds miners may have changed
//                                   its state between (BIP 9), or a whole period lies between.
//   curtime, maxtime                By the node's clock. So is `expires`, unless it is a duration.
//   default_witness_commitment      That of an empty block, if the node gives one.
//
// There is none if the node's has any field that is not understood, such as a coinbase of its own,
// a binding rule other than segwit's, or a transaction that must be mined.
#pragma once

#include <nlohmann/json.hpp>

#include "bridge/recent_hashes.h"
#include "ledger/header_tree.h"
#include "ledger/transaction.h"

namespace tessera::bridge {

// Whether soft forks may be in other states at these two heights.
bool crosses_period(ledger::Height from, ledger::Height to, const ledger::ChainParams& chain);

// A tip that a relay has announced, with what the rules demand of its child.
struct NewTip {
  ledger::Hash hash;
  ledger::Header header;
  ledger::Height height = 0;
  ledger::Work work;
  uint32_t next_bits = 0;
  uint32_t least_time = 0;
  uint32_t median_time = 0;

  static NewTip of(const ledger::Entry& entry, const ledger::HeaderTree& tree);
};

// All but the transactions.
struct TemplateHead {
  ledger::Hash parent;
  ledger::Height height = 0;
  nlohmann::json fields;
  std::optional<ledger::Amount> fees;  // Nothing unless each is given.
  bool requires_transaction = false;
};

struct NodeTemplate {
  // Both in hexadecimal, and in the text that was read. `id` may be empty.
  struct Transaction {
    std::string_view id;  // with its witnesses
    std::string_view data;
  };
  TemplateHead head;
  std::vector<Transaction> transactions;

  // Decodes those whose wtxid is not in `seen`, and adds it.
  std::vector<ledger::TxPtr> take_unseen(RecentHashes& seen) const;
};

// From the whole answer to `getblocktemplate`, which is not trusted.
std::optional<NodeTemplate> read_template(std::string_view answer);
// The hash that follows this key, without reading the rest of the answer.
std::optional<ledger::Hash> glimpse_hash(std::string_view answer, std::string_view key);

// No node takes it for its own tip, so a long poll with it that reaches one ends at once.
std::string long_poll_id(const ledger::Hash& tip);

// A template's `default_witness_commitment`. The first of `wtxids` stands for the coinbase.
std::string commitment_script(std::vector<ledger::Hash> wtxids);

struct EmptyTemplate {
  nlohmann::json fields;   // Null if it cannot be sure of them.
  std::string_view doubt;  // Why not.
};
// `model` came `age` ago. `parent` is that of `tip`.
EmptyTemplate empty_template(const TemplateHead& model, Duration age, const NewTip& tip,
                             const ledger::Entry& parent, const ledger::ChainParams& chain);

}  // namespace tessera::bridge
