// Which blocks are the pool's, and so may cost it a hidden address.
//
// A node does not say who mined a block, and anyone can copy a coinbase. So they are those that
// pool software has given the bridge, and their ancestors. The newest are kept in a MinedFile:
// after a restart only the node may still have one that has not got out.
#pragma once

#include <boost/circular_buffer.hpp>

#include "bridge/mined_file.h"
#include "bridge/recent_hashes.h"
#include "ledger/header.h"

namespace tessera::bridge {

class PoolBlocks {
 public:
  explicit PoolBlocks(const std::filesystem::path& state);

  void on_given(const ledger::Header& block);
  // The pool's node calls it invalid, so it vouches for no parent.
  void on_refused(const ledger::Hash& block);
  // Learns the ancestors among a node's headers, which come parents first. If any is the pool's,
  // it returns the newest block given.
  std::optional<ledger::Hash> on_listed(std::span<const ledger::Header> headers);

  bool was_given(const ledger::Hash& block) const { return std::ranges::count(given_, block) > 0; }
  bool contains(const ledger::Hash& block) const;
  // Whether the next start would know it, whatever ends this run.
  bool is_kept(const ledger::Hash& block) const {
    return was_given(block) && file_ && file_->is_durable();
  }

 private:
  boost::circular_buffer<ledger::Hash> given_{MinedFile::kKept};
  boost::circular_buffer<ledger::Header> building_{MinedFile::kKept};  // on their parents
  RecentHashes ancestors_;
  std::optional<MinedFile> file_;
};

}  // namespace tessera::bridge
