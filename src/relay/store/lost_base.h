// Finds a store's base again when the file that names it is damaged or gone.
//
// The block is also named at that file's other end, and by the newest headers of pruned blocks.
// Failing those, any image on which stored blocks build serves, at the cost of the blocks below it.
#pragma once

#include "store/held_blocks.h"
#include "store/images.h"

namespace tessera::store {

// For `held` that starts at the genesis for want of an anchor. Returns whether there had been a
// base, found or not.
bool find_lost_base(const Records& records, const Images& images, HeldBlocks& held,
                    Workers& readers, bool prunes);

}  // namespace tessera::store
