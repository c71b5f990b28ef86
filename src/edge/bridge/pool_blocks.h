// Which blocks are the pool's, and so may cost it a hidden address.
//
// A node does not say who mined a block, and anyone can copy a coinbase. So they are those that
// pool software has given the bridge, and their ancestors. The newest are kept as `mined` in the
// state directory: after a restart only the node may still have one that has not got out.
#pragma once

#include <boost/circular_buffer.hpp>

#include "bridge/kept_file.h"
#include "bridge/recent_hashes.h"
#include "ledger/header.h"

namespace tessera::bridge {

class PoolBlocks {
 public:
  // An older one is an ancestor of these, or has lost long ago.
  static constexpr size_t kKept = 256;

  explicit PoolBlocks(const std::filesystem::path& state);

  void on_given(const ledger::Header& block);
  // Learns the ancestors among a node's headers, which come parents first. If any is the pool's,
  // it returns the newest block given.
  std::optional<ledger::Hash> on_listed(std::span<const ledger::Header> headers);

  bool was_given(const ledger::Hash& block) const { return std::ranges::count(given_, block) > 0; }
  bool contains(const ledger::Hash& block) const {
    return ancestors_.contains(block) || was_given(block);
  }

 private:
  boost::circular_buffer<ledger::Hash> given_{kKept};
  RecentHashes ancestors_;
  KeptFile file_;
};

}  // namespace tessera::bridge
