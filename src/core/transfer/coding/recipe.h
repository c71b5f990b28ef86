// A block's recipe: how a client that holds some pages of a forecast can write the body down.
//
// It is a PageRange, and then steps from the start of the body to its end. The pages' transactions
// are numbered through, coinbases included. A step opens with a varint N:
//
//   N even      a transaction of the pages. N/2 is the zigzag of how far it lies from the one that
//               follows the last such transaction.
//   N % 8 == 1  the next N/8 transactions of the pages
//   N % 8 == 3  N/8 bytes, which follow
//   N % 8 == 5  a transaction of N/8 bytes that the client must find or fetch. Its short id
//   follows.
//
// Like a sketch it is only a hint, since the body is checked against its header.
#pragma once

#include "transfer/coding/sketch.h"
#include "transfer/stock.h"

namespace tessera::transfer {

// With less of a block at hand, a client without a mempool does better to fetch all of it.
constexpr bool worth_referring(size_t known_bytes, size_t body_bytes) {
  return known_bytes >= body_bytes / 4;
}

// Takes the block's transactions after the coinbase, in order.
class RecipeWriter {
 public:
  RecipeWriter(const ledger::Block& block, const wire::PageRange& pages);

  void refer(uint32_t number);
  void include(const ledger::BlockTx& transaction);
  void name(const ledger::BlockTx& transaction);
  Bytes finish();

 private:
  void end_run();
  void include(ByteView bytes);

  const ledger::Block& block_;
  Bytes out_;
  uint32_t next_ = 0;
  uint32_t run_ = 0;
};

// For a client that holds these pages, which are those of `range`. What is on none is included if
// all of that is within `most_included` bytes, and else named. Empty unless it is
// worth_referring().
Bytes make_recipe(const ledger::Block& block, const wire::PageRange& range,
                  std::span<const ledger::Block* const> pages, size_t most_included);

struct Recipe {
  struct Piece {
    uint32_t offset = 0;
    ByteView bytes;  // in the recipe or in a page
  };
  std::vector<Piece> pieces;
  std::vector<Sketch::Slot> slots;
  ledger::Guesses from_pages;
};

// The pages that it refers to; nothing unless the stock has them.
std::optional<std::vector<const ledger::Block*>> pages_of_recipe(ByteView bytes,
                                                                 const Stock& stock);
// Nothing unless the steps tile the body that `info` describes.
std::optional<Recipe> parse_recipe(const wire::BlockInfo& info, ByteView bytes,
                                   std::span<const ledger::Block* const> pages);

}  // namespace tessera::transfer
