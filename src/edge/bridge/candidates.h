// The transactions that a node's mempool held at one tip, and those of them that are certainly
// valid in a block above a later one.
//
// The node has checked each for the child of its tip. Heights and median times only rise along a
// branch, so what was final, unlocked and mature there stays so on every descendant. That leaves:
//
// - Mined: a later block has it. Its children stay.
// - In conflict: a later block spends one of its coins otherwise. Its descendants go too.
// - Parents: one that the node lists must come first in the block, or have been mined.
// - Room: bytes, weight and signature operations, the last by an upper bound.
//
// A mempool may trail its node's tip for a moment, as bcoin's does. So the tip's own block counts
// as a later one, and those locks that need no coin's age are checked again.
//
// It does no I/O, and never changes, so any thread may make it.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "ledger/rules.h"

namespace tessera::bridge {

using Txids = boost::unordered_flat_set<ledger::Hash, std::hash<ledger::Hash>>;

// What a block has room for, or a transaction takes.
struct Room {
  uint64_t bytes = 0;
  uint64_t weight = 0;
  uint64_t sigop_cost = 0;
};

// What is true of a transaction on any chain.
struct Candidate {
  // `worth` is the fee by which the node ranks it, which its operator may have changed.
  Candidate(ledger::TxPtr transaction, ledger::Amount fee, ledger::Amount worth);

  ledger::TxPtr transaction;
  ledger::TxFields fields;
  ledger::Amount fee;
  ledger::Amount worth;
  Room takes;
  std::string text;  // Its entry in a template, up to the list of its parents.
};
using CandidatePtr = std::shared_ptr<const Candidate>;

class Candidates {
 public:
  // An entry's place in the template, from 1, or kOpen, kMined or kLeftOut.
  using Place = int32_t;
  using Places = std::vector<Place>;
  struct Terms {
    ledger::BlockContext context;
    Room room;
    bool with_witnesses = true;
    uint64_t sigop_unit = 1;  // What the template counts as one.
  };
  struct Filling {
    ledger::Amount fees = 0;
    std::string commitment;  // its script
    std::string text;        // `opening` and the list's entries, with space for a template's rest.
  };

  // `listed` is the whole mempool at `tip`, and `known` is any part of it.
  Candidates(const ledger::Hash& tip, const Txids& listed, std::vector<CandidatePtr> known);

  const ledger::Hash& tip() const { return tip_; }
  size_t size() const { return entries_.size(); }
  // Of a template with all of them.
  size_t text_bytes() const { return text_bytes_; }
  Places none_struck_out() const { return Places(entries_.size(), kOpen); }
  void strike_out(const ledger::Block& block, Places& places) const;
  // tip() and each of its descendants up to the new block's parent must be struck out, in any
  // order.
  Filling fill(Places places, const Terms& terms, std::string opening) const;

 private:
  // With a copy of what fill() reads: each step to another place in memory costs it 100 ns.
  struct Entry {
    CandidatePtr candidate;
    std::string_view text = candidate->text;
    ledger::Hash wtxid = candidate->transaction->wtxid();
    ledger::Amount fee = candidate->fee;
    Room takes = candidate->takes;
    bool has_witness = candidate->fields.has_witness();
    bool has_lock_time = candidate->fields.lock_time != 0;
    boost::container::small_vector<uint32_t, 2> parents{};

    bool suits(const Terms& terms) const;
  };
  static constexpr Place kOpen = 0;
  static constexpr Place kMined = -1;
  static constexpr Place kLeftOut = -2;

  void add(const CandidatePtr& candidate, const Txids& listed);

  ledger::Hash tip_;
  size_t text_bytes_;
  std::vector<Entry> entries_;  // The best first, but parents before their children.
  boost::unordered_flat_map<ledger::Hash, uint32_t, std::hash<ledger::Hash>> by_txid_;
  boost::unordered_flat_map<ledger::OutPoint, uint32_t, ledger::ByOutPoint> by_coin_;
};

}  // namespace tessera::bridge
