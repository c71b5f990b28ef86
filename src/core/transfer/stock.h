// The transactions that a client has besides its mempool: pages of forecasts, and its last blocks.
//
// It holds at most kMostBytes of pages, whatever relays say, and kBlocks blocks.
#pragma once

#include <deque>

#include "ledger/block.h"
#include "wire/forecast.h"

namespace tessera::transfer {

class Stock {
 public:
  static constexpr size_t kMostBytes = wire::kMostForecastBytes + 2 * wire::kPageBytes;
  static constexpr size_t kMostPages = 2 * wire::kMostForecastPages;
  // A tip, its rival, and a block on either.
  static constexpr size_t kBlocks = 3;

  void add_page(uint32_t forecast, uint32_t number, ledger::BlockPtr page);
  // Drops the pages of this forecast below `oldest`.
  void trim(uint32_t forecast, uint32_t oldest);
  void drop_other_forecasts(uint32_t forecast);
  bool has_page(uint32_t forecast, uint32_t number) const {
    return page(forecast, number) != nullptr;
  }
  // Null if it is not held.
  ledger::BlockPtr page(uint32_t forecast, uint32_t number) const;
  // In order; nothing unless it has them all.
  std::optional<std::vector<const ledger::Block*>> pages(const wire::PageRange& range) const;

  // It is taken to have used up as much of what was expected.
  void add_block(ledger::BlockPtr block);
  // So much of the pages has not been mined yet. Blocks that are still to come may have used more.
  void expect_at_least(size_t bytes) {
    expected_bytes_ = std::min(std::max(bytes, expected_bytes_), page_bytes_);
  }
  size_t expected_bytes() const { return expected_bytes_; }
  // The forecast is wrong or out of date.
  void expect_nothing() { expected_bytes_ = 0; }

  // Whether it should give enough of the block to be worth a round trip for the sketch.
  bool promises(const wire::BlockInfo& info) const;
  // Where that block's transactions may be: the pages, and the blocks with its parent.
  std::vector<const ledger::Block*> sources_for(const ledger::Header& header) const;

 private:
  struct Page {
    uint32_t forecast = 0;
    uint32_t number = 0;
    ledger::BlockPtr block;
  };
  template <class Predicate>
  void drop_if(Predicate predicate);

  std::deque<Page> pages_;  // as they came
  size_t page_bytes_ = 0;
  size_t expected_bytes_ = 0;
  std::deque<ledger::BlockPtr> blocks_;
};

// Whether two blocks are the sides of a race, which share most of their transactions.
inline bool are_rivals(const ledger::Header& one, const ledger::Header& other) {
  return one.parent == other.parent && one.parent != ledger::Hash{} && one != other;
}

}  // namespace tessera::transfer
