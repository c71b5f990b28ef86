// The blocks that a user has been given in this run, so that none is given twice.
//
// What is owed follows from the header tree, and may include a block again when a tree is replaced.
// This depends on no tree. It keeps the highest kWeekOfHeights blocks, in 1.6 MB.
#pragma once

#include <set>

#include "client/client.h"

namespace tessera::client {

class Delivered {
 public:
  using Places = std::set<std::pair<ledger::Height, ledger::Hash>>;

  // Returns whether it is new.
  bool add(const ledger::Entry& entry) {
    const bool is_new = places_.emplace(entry.height, entry.hash).second;
    if (places_.size() > kWeekOfHeights) places_.erase(places_.begin());
    return is_new;
  }
  const Places& places() const { return places_; }

 private:
  Places places_;
};

}  // namespace tessera::client
