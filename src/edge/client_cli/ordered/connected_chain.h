// The chain that a reader of `follow --ordered` has been told, and the steps that lead from it to
// another. No I/O.
//
// 1. A block is connected on top of its parent, or of a gap, or first of all.
// 2. Only the top block is ever disconnected, and only once a block is there that cannot be its
//    ancestor, or that fills a gap below it. So word of an ancestor, as after a restart, undoes
//    nothing.
// 3. Nothing below `from` is told, whatever becomes of it.
//
// It remembers kDepth blocks. A reorganisation that undoes them all is an error. So is a gap
// without headers above the top block, since that block may have been replaced.
#pragma once

#include <deque>

#include "ledger/header_tree.h"
#include "transfer/coding/range_set.h"

namespace tessera::client_cli {

struct ConnectedChain {
  // More than the 3,584 blocks of a side branch that a relay holds before it must have won.
  static constexpr size_t kDepth = 4096;

  struct Link {
    ledger::Hash hash;
    ledger::Hash parent;
    ledger::Height height = 0;
  };
  struct Step {
    enum class Kind : uint8_t { connect, disconnect, gap };
    Kind kind = Kind::connect;
    Link block;                // Of a gap, only the last height.
    ledger::Height first = 0;  // of a gap
  };

  // Of a reader whose top block is all that is known. It cannot be disconnected.
  static ConnectedChain on_top_of(const ledger::Hash& block, ledger::Height height);
  // Of such a chain, until its block has been found on the best one and `work` is set.
  bool is_unchecked() const { return work.words.back() == UINT64_MAX; }

  ledger::Height next() const { return next_after(links.size()); }
  ledger::Height next_after(size_t count) const {
    return count == 0 ? std::max(from, forgotten + 1) : links[count - 1].height + 1;
  }
  // How many of the links stay on the way to `top`. Nothing if that way needs older headers. Throws
  // InputError if it cannot tell where the two chains part.
  std::optional<size_t> shared_with(const ledger::Entry& top, const transfer::RangeSet& gaps) const;
  // The blocks above those are at hand, but for those in `gaps`.
  std::vector<Step> follow(size_t shared, const ledger::Entry& top, const transfer::RangeSet& gaps);
  // Replaces the block that on_top_of() was given by these, which end in it, so that it can be
  // disconnected. None changes nothing.
  void add_base(const std::deque<Link>& base);
  // The block has this much work. It forgets what is then too deep.
  void connect(const Link& block, const ledger::Work& its_work);
  void apply(const Step& step);
  void undo(const Step& step);

  ledger::Height from = 1;
  ledger::Height forgotten = 0;  // the highest that is connected, and no longer in `links`
  ledger::Work work{};           // up to the block that was connected last
  std::deque<Link> links;        // the lowest first
};

// The step as a line of the stream.
std::string line_of(const ConnectedChain::Step& step, uint64_t seq, bool first, WallTime time);
// And back. Of a gap it gives only the first height.
ConnectedChain::Step step_of(const std::string& line);

}  // namespace tessera::client_cli
