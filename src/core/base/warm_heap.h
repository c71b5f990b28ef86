// Memory for the next block, touched before that block comes.
//
// Blocks and their coins are kept, so each takes pages that are new to the process. Their faults
// cost 1 ms for each megabyte, at every step of every hop. Neither MADV_POPULATE_WRITE, threads nor
// huge pages shorten that (journal/pool-to-pool.md). So each thread on a block's way leaves its
// part of malloc's heap with free memory that has been touched.
#pragma once

#include <cstddef>

namespace tessera {

// From any thread.
void note_block_in_memory(size_t bytes);

// Makes sure of room for so many of the largest block so far, on the calling thread. It acts twice
// a second at most, and not while a block is being passed on. It costs next to nothing otherwise,
// so an event loop may call it whenever it is about to wait. Returns whether it has acted.
bool keep_heap_warm(size_t blocks);

}  // namespace tessera
