// The branch of a reader's top block that the stream has not told itself, and whether that has
// lost.
//
// 1. A tie is no verdict: the branch has lost only to a chain with more work than any known header
//    that leads through the block.
// 2. Nor is there a verdict while a relay names a tip or a side block whose header has not come. A
//    liar may never send it, so that lasts only until the chain grows.
#pragma once

#include <boost/circular_buffer.hpp>
#include <map>

#include "client_cli/ordered/connected_chain.h"
#include "wire/statements.h"

namespace tessera::client_cli {

class NamedBranch {
 public:
  // `stored` are the headers of earlier runs, and may be null.
  NamedBranch(const ledger::Hash& block, ledger::Height height, const ledger::HeaderTree* stored);

  void on_header(const ledger::Entry& entry);
  void on_block(const ledger::Entry& entry);
  void on_announcement(const wire::Announcement& announcement);
  // The entries are about to go.
  void on_root() { delivered_ = nullptr; }

  bool leads_to(const ledger::Entry& entry) const;
  // Of the block itself. None while its header is not known.
  const ledger::Work& work() const { return work_; }
  // The block and its ancestors, the lowest first, if the stored headers have it.
  const std::deque<ConnectedChain::Link>& base() const { return base_; }
  // The best of its descendants that this run has delivered, or null.
  const ledger::Entry* delivered() const { return delivered_; }
  // `top` is the tip of a client that is fresh, and the block does not lead to it.
  bool has_lost_to(const ledger::Entry& top);

 private:
  void deepen_base(const ledger::Entry* top);

  // Headers come by height, and relays name only the side blocks of the fork window.
  static constexpr size_t kRememberedHeaders = 40 * wire::kForkWindow;

  ledger::Hash block_;
  ledger::Height height_;
  std::deque<ConnectedChain::Link> base_;
  ledger::Work work_;
  ledger::Work best_work_;
  const ledger::Entry* delivered_ = nullptr;
  boost::circular_buffer<ledger::Hash> seen_{kRememberedHeaders};
  std::map<wire::RelayId, std::vector<ledger::Hash>> ends_;
  std::optional<ledger::Work> first_doubt_;  // the client's work at that time
};

}  // namespace tessera::client_cli
