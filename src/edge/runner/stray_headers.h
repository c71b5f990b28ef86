// Headers that a client's tree has had and lost, and with them the answer to "where does this block
// meet my chain?". A tree that begins at a checkpoint lacks the last one's blocks, and older
// headers bring back only the best chain. But a user's top block may be of a branch that lost
// meanwhile, which only this client still knows. No I/O.
#pragma once

#include <deque>
#include <map>

#include "client/chain/deliveries.h"

namespace tessera::runner {

struct Whereabouts {
  enum class Answer : uint8_t {
    here,
    reading,       // Older headers may show it.
    nobody_knows,  // The tree has the oldest headers that any relay has.
  };
  Answer answer = Answer::reading;
  // If it is here: the block, or else its highest ancestor in the tree,
  const ledger::Entry* base = nullptr;
  // and the headers that lead down to that, the block's first.
  std::vector<ledger::Header> above{};
};

class StrayHeaders {
 public:
  // The oldest give way. In a state they take 2 MB.
  static constexpr size_t kMost = client::kWeekOfHeights;

  explicit StrayHeaders(std::span<const ledger::Header> stored = {});

  // Keeps what `present` lacks of the side branches, and of the chain as deep as a fork may go.
  void on_tree_replaced(const ledger::HeaderTree& old, const ledger::HeaderTree& present);
  // `has_oldest`: no relay has headers below the root.
  Whereabouts locate(const ledger::Hash& block, const ledger::HeaderTree& tree,
                     bool has_oldest) const;
  // The oldest first.
  std::vector<ledger::Header> all() const;

 private:
  void add(const ledger::Hash& hash, const ledger::Header& header);

  std::map<ledger::Hash, ledger::Header> headers_;
  std::deque<ledger::Hash> order_;
};

}  // namespace tessera::runner
