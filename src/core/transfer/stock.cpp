#include "transfer/stock.h"

#include "transfer/coding/page.h"
#include "transfer/coding/recipe.h"

namespace tessera::transfer {

template <class Predicate>
void Stock::drop_if(Predicate predicate) {
  std::erase_if(pages_, predicate);
  page_bytes_ = 0;
  for (const Page& page : pages_) page_bytes_ += page.block->bytes().size();
}

void Stock::add_page(uint32_t forecast, uint32_t number, ledger::BlockPtr page) {
  page_bytes_ += page->bytes().size();
  pages_.push_back({forecast, number, std::move(page)});
  for (; page_bytes_ > kMostBytes || pages_.size() > kMostPages; pages_.pop_front()) {
    page_bytes_ -= pages_.front().block->bytes().size();
  }
}

void Stock::trim(uint32_t forecast, uint32_t oldest) {
  drop_if([&](const Page& page) { return page.forecast == forecast && page.number < oldest; });
}

void Stock::drop_other_forecasts(uint32_t forecast) {
  drop_if([&](const Page& page) { return page.forecast != forecast; });
}

ledger::BlockPtr Stock::page(uint32_t forecast, uint32_t number) const {
  const auto found = std::ranges::find_if(
      pages_, [&](const Page& page) { return page.forecast == forecast && page.number == number; });
  return found != pages_.end() ? found->block : nullptr;
}

std::optional<std::vector<const ledger::Block*>> Stock::pages(const wire::PageRange& range) const {
  if (range.end - range.begin > pages_.size()) return std::nullopt;
  std::vector<const ledger::Block*> found(range.end - range.begin);
  for (const Page& page : pages_) {
    if (page.forecast == range.forecast && range.contains(page.number)) {
      found[page.number - range.begin] = page.block.get();
    }
  }
  if (std::ranges::count(found, nullptr) > 0) return std::nullopt;
  return found;
}

void Stock::add_block(ledger::BlockPtr block) {
  expected_bytes_ -= std::min(expected_bytes_, block->bytes().size());
  blocks_.push_back(std::move(block));
  if (blocks_.size() > kBlocks) blocks_.pop_front();
}

bool Stock::promises(const wire::BlockInfo& info) const {
  // A page may repeat what is still expected of earlier ones, or of another relay's.
  if (is_page(info.header)) return !pages_.empty();
  size_t bytes = expected_bytes_;
  for (const ledger::BlockPtr& block : blocks_) {
    if (are_rivals(block->header(), info.header)) bytes += block->bytes().size();
  }
  return worth_referring(bytes, info.body_bytes);
}

std::vector<const ledger::Block*> Stock::sources_for(const ledger::Header& header) const {
  std::vector<const ledger::Block*> sources;
  sources.reserve(pages_.size() + blocks_.size());
  for (const Page& page : pages_) sources.push_back(page.block.get());
  for (const ledger::BlockPtr& block : blocks_) {
    if (are_rivals(block->header(), header)) sources.push_back(block.get());
  }
  return sources;
}

}  // namespace tessera::transfer
