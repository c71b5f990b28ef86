// The last pages of splits that senders of blocks have named.
#pragma once

#include <boost/circular_buffer.hpp>

#include "transfer/coding/split.h"

namespace tessera::transfer {

class NamedSplits {
 public:
  explicit NamedSplits(size_t pages) : pages_(pages) {}

  // False unless this payload of an upload is such a page.
  bool take(uint64_t namer, ByteView upload);
  // The first that one sender has named in full; with `only`, that sender's.
  std::optional<Split> of(const ledger::Block& block, std::optional<uint64_t> only = {}) const;
  std::vector<Split> all_of(const ledger::Block& block, std::optional<uint64_t> only = {}) const;

 private:
  struct Page {
    uint64_t token = 0;
    uint64_t namer = 0;
    size_t offset = 0;
    Bytes bits;
  };

  const Page* find(uint64_t token, uint64_t namer, size_t offset) const;

  boost::circular_buffer_space_optimized<Page> pages_;
};

}  // namespace tessera::transfer
