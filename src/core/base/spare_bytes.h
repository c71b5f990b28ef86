// Memory for the next block, touched before that block comes.
//
// Blocks are kept, so each gets pages that are new to the process, and their faults take 0.9 ms for
// 1.5 MB at every hop. Neither MADV_POPULATE_WRITE, threads nor huge pages shorten that
// (journal/pool-to-pool.md). A process has one spare at most, an eighth larger than its recent
// blocks.
#pragma once

#include "base/bytes.h"

namespace tessera {

// So many zeroes, in the spare if that fits. From any thread.
Bytes bytes_for_block(size_t size);
// Makes a spare if one is due. It costs next to nothing otherwise, so an event loop may call it
// whenever it is about to wait.
void keep_spare_bytes();

}  // namespace tessera
