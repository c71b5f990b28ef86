// The branches of a pool's nodes that the relays have rejected. A branch ceases to be one if they
// take its first block after all, with other witnesses or under mended rules.
//
// A verdict *covers* its branch, except what the pool may have mined there since: the rules may
// have been mended meanwhile, and in a hijack only a hidden address can ask again. For that reason
// the verdicts are also kept, as `rejected` in the state directory. Which blocks lie in a branch is
// learnt again, since a node's best chain is submitted again, parents first.
#pragma once

#include <boost/circular_buffer.hpp>
#include <filesystem>
#include <map>

#include "bridge/chain_view.h"
#include "bridge/kept_file.h"

namespace tessera::bridge {

class RejectedBranches {
 public:
  // With no `state`, it keeps nothing.
  RejectedBranches(const ChainView& chain, const std::filesystem::path& state);

  // `top` is the height of the longest of the nodes' chains. Returns whether it starts a new one.
  bool on_rejected(const ledger::Header& block, ledger::Height top);
  // Returns whether a verdict covers the block. `unavoidable`: the pool may have mined it
  // since.
  bool on_submitting(const ledger::Header& block, bool unavoidable);

  std::vector<ledger::Header> firsts() const;
  // The parent of a first block. Null if the relays have taken that block.
  const ledger::Entry* fork_of(const ledger::Header& first) const {
    const ChainView& chain = chain_.furthest();
    return chain.find(first.hash()) == nullptr ? chain.find(first.parent) : nullptr;
  }

 private:
  struct Verdict {
    ledger::Header first;
    ledger::Height height = 0;
    ledger::Height top = 0;
  };
  struct Place {
    ledger::Header first;
    ledger::Height height = 0;
  };

  std::optional<Place> place_of(const ledger::Hash& block) const;

  const ChainView& chain_;
  boost::circular_buffer<Verdict> verdicts_{16};
  std::map<ledger::Hash, Place> places_;
  KeptFile file_;
};

}  // namespace tessera::bridge
