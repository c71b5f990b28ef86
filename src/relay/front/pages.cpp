#include "front/pages.h"

#include "transfer/coding/page.h"
#include "transfer/mempool.h"

namespace tessera::front {

// An outlook that still waits may be of another forecast than this page. The next one follows.
void Pages::on_page(const feed::Page& page) {
  next_outlook_.reset();
  next_pages_[page.number] = {
      ledger::Block::from_index({page.bytes.begin(), page.bytes.end()}, page.index), page.seal};
}

void Pages::on_outlook(const feed::Outlook& outlook) {
  next_outlook_ = outlook;
  next_pages_.erase(next_pages_.begin(), next_pages_.lower_bound(outlook.oldest));
}

bool Pages::catch_up() {
  const std::optional<feed::Outlook> next = std::exchange(next_outlook_, std::nullopt);
  if (!next) return false;
  const bool another = next->current.forecast != outlook_.current.forecast;
  while (!pages_.empty() && (another || outlook_.oldest < next->oldest)) drop_oldest();
  const bool changed = std::exchange(outlook_, *next).current != next->current;
  while (end() < outlook_.current.end) {
    const auto& [block, seal] = next_pages_.at(end());
    add(block, seal);
  }
  next_pages_.clear();
  return changed;
}

void Pages::add(const ledger::BlockPtr& block, const wire::PageSeal& seal) {
  seals_.push_back(seal);
  located_ = nullptr;
  const auto& transactions = block->transactions();
  for (uint32_t position = 1; position < transactions.size(); ++position) {
    Places& places = places_[transfer::brief_id(transactions[position].wtxid)];
    places = {Place{end(), position}, places[0]};
  }
  cache_.publish_page(pages_.emplace_back(block));
}

void Pages::drop_oldest() {
  located_ = nullptr;
  const uint32_t oldest = outlook_.oldest;
  for (const ledger::BlockTx& transaction : std::span(page(oldest).transactions()).subspan(1)) {
    const auto places = places_.find(transfer::brief_id(transaction.wtxid));
    if (places == places_.end()) continue;
    if (places->second[0].page == oldest) {
      places_.erase(places);
    } else if (places->second[1].page == oldest) {
      places->second[1] = {};
    }
  }
  pages_.pop_front();
  seals_.pop_front();
  ++outlook_.oldest;
}

uint32_t Pages::first_lacking(const wire::PageRange& held) const {
  const uint32_t first = current().begin;
  return held.forecast == current().forecast ? std::clamp(held.end, first, end()) : first;
}

wire::PageList Pages::list_from(uint32_t start) const {
  wire::PageList list{.current = current(),
                      .oldest = outlook_.oldest,
                      .waiting_bytes = outlook_.waiting_bytes,
                      .start = std::max(start, current().begin)};
  for (uint32_t number = list.start; number < end() && list.pages.size() < list.pages.capacity();) {
    list.pages.push_back(transfer::page_info(at(number++).info()));
  }
  return list;
}

wire::PageSeal Pages::seal_of(const wire::PageList& list) const {
  if (list.pages.empty()) return {};
  const size_t first = list.start - outlook_.oldest;
  return {seals_[first].relay, seals_[first].link, seals_[first + list.pages.size() - 1].signature};
}

void Pages::keep_cached(const wire::PageList& list) {
  for (uint32_t i = 0; i < list.pages.size(); ++i) cache_.publish_page(at(list.start + i));
}

const std::vector<const Pages::Places*>& Pages::locate(const ledger::BlockPtr& block) const {
  if (std::exchange(located_, block) == block) return locations_;
  locations_.clear();
  for (const ledger::BlockTx& transaction : block->transactions())
    locations_.push_back(places_of(transaction.wtxid));
  return locations_;
}

const Pages::Places* Pages::places_of(const ledger::Hash& wtxid) const {
  const auto found = places_.find(transfer::brief_id(wtxid));
  if (found == places_.end()) return nullptr;
  // Someone may have ground two transactions to one brief id.
  const Place& place = found->second[0];
  return page(place.page).transactions()[place.position].wtxid == wtxid ? &found->second : nullptr;
}

}  // namespace tessera::front
