// The recipes that clients have followed. A block has dozens, since followers hold different pages,
// and checking one reads all of the block. So that is done once for all threads.
#pragma once

#include <deque>
#include <mutex>

#include "ledger/block.h"
#include "wire/messages.h"

namespace tessera::swarm {

// The block and the pages are known ones, so their addresses stand for their bytes.
struct CheckedRecipe {
  const ledger::Block* block = nullptr;
  std::vector<const ledger::Block*> pages;
  Bytes bytes;
  // If it gives only true bytes of the block, and names its other transactions rightly: the slots
  // of those.
  std::optional<std::vector<uint32_t>> slots_left;
};
// The latest few hundred, the latest first.
using CheckedRecipes = std::deque<std::shared_ptr<const CheckedRecipe>>;

// Those of all threads.
struct KnownRecipes {
  std::mutex mutex;
  CheckedRecipes checked;
};

// Those of one thread.
class SharedRecipes {
 public:
  // Null if the recipe is not true. Otherwise it lasts until the next call.
  const std::vector<uint32_t>* slots_left_by(KnownRecipes& all, const ledger::Block& block,
                                             const wire::BlockInfo& info, ByteView recipe,
                                             const std::vector<const ledger::Block*>& pages);

 private:
  CheckedRecipes checked_;
};

}  // namespace tessera::swarm
