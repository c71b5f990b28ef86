// A block's sketch: its coinbase, then a 6-byte short id and the size of every other transaction.
//
// The sizes let a receiver put the transactions that it knows at their places in the body, and ask
// for the rest as plain byte ranges. Short ids are salted with the block's hash, so every holder
// makes the same sketch, and no one can plan a collision before the block is mined.
#pragma once

#include "ledger/block.h"
#include "wire/messages.h"

namespace tessera::transfer {

uint64_t short_id(const ledger::Hash& block, const ledger::Hash& wtxid);
// The same for many, and faster.
std::vector<uint64_t> short_ids(const ledger::Hash& block, std::span<const ledger::Hash> wtxids);
std::vector<uint64_t> short_ids(const ledger::Hash& block, const ledger::Block& source);

void append_short_id(Bytes& out, uint64_t id);
uint64_t read_short_id(Reader& in);
// Seven bits a byte, the lowest first, in at most five bytes.
void append_varint(Bytes& out, uint64_t value);
uint64_t read_varint(Reader& in);

// Empty if a sketch would not pay: the block is tiny, or mostly coinbase.
Bytes make_sketch(const ledger::Block& block);

struct Sketch {
  struct Slot {
    uint64_t short_id = 0;
    wire::Range range;
  };
  Bytes prefix;  // the body up to the end of the coinbase
  std::vector<Slot> slots;
};

// Nothing unless the slots tile the body that `info` describes.
std::optional<Sketch> parse_sketch(const wire::BlockInfo& info, ByteView bytes);

}  // namespace tessera::transfer
