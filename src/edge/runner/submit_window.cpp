#include "runner/submit_window.h"

#include <ranges>

namespace tessera::runner {
namespace {

using State = client::SubmitResult::State;

constexpr size_t kQuarter = kMaxLaneBytes / 4;

}  // namespace

size_t SubmitWindow::weight_of(const Item& item) {
  return std::max(item.bytes, 3 * kQuarter / kMaxWithheldBlocks);
}

void SubmitWindow::count(Item& item, bool in) {
  const auto tally = [&](size_t& sum, size_t part) { sum = in ? sum + part : sum - part; };
  const auto list = [&](std::map<uint64_t, Item*>& items) {
    in ? void(items[item.turn] = &item) : void(items.erase(item.turn));
  };
  item.stage == Stage::aside ? list(aside_) : tally(bytes_, item.bytes);
  if (item.stage != Stage::withheld) return;
  list(withheld_);
  tally(withheld_weight_, weight_of(item));
}

void SubmitWindow::move(Item& item, Stage stage) {
  count(item, false);
  item.stage = stage;
  count(item, true);
}

bool SubmitWindow::has_room(size_t coming) const {
  const size_t moving = items_.size() - withheld_.size() - aside_.size();
  return moving + coming < kMaxLaneBlocks && bytes_ < kMaxLaneBytes;
}

void SubmitWindow::add(const ledger::Hash& block, size_t bytes) {
  const auto [item, is_new] = items_.try_emplace(block, Item{block, ++turns_, bytes, steps_});
  if (is_new) count(item->second, true);
}

SubmitWindow::Item* SubmitWindow::first_above_lowest(uint64_t below_turn) const {
  size_t weight = 0;
  for (Item* item : withheld_ | std::views::values) {
    if (item->turn >= below_turn) break;
    weight += weight_of(*item);
    if (weight > 2 * kQuarter) return item;
  }
  return nullptr;
}

std::vector<ledger::Hash> SubmitWindow::on_withheld(const ledger::Hash& block) {
  const auto found = items_.find(block);
  if (found == items_.end() || found->second.stage != Stage::moving) return {};
  move(found->second, Stage::withheld);
  std::vector<ledger::Hash> withdrawn;
  while (withheld_weight_ > 3 * kQuarter) {
    Item* item = first_above_lowest(UINT64_MAX);
    move(*item, Stage::withdrawn);
    withdrawn.push_back(item->hash);
    ++steps_;
  }
  return withdrawn;
}

bool SubmitWindow::gives_way(const ledger::Hash& block) {
  const auto found = items_.find(block);
  if (found == items_.end() || found->second.stage != Stage::withheld || found->second.gave_way ||
      std::ranges::all_of(aside_, [](const auto& each) { return each.second->gave_way; }))
    return false;
  Item& item = found->second;
  move(item, Stage::withdrawn);
  item.turn = ++turns_;
  item.gave_way = true;
  ++steps_;
  return true;
}

bool SubmitWindow::sets_aside(const client::SubmitResult& result) {
  const auto found = items_.find(result.block);
  if (found == items_.end()) return false;
  Item& item = found->second;
  if (result.state == State::saved && item.was_aside) ++steps_;
  if (result.state != State::timed_out || item.stage == Stage::moving ||
      (item.stage == Stage::withheld && item.steps == steps_))
    return false;
  move(item, Stage::aside);
  item.was_aside = true;
  return true;
}

std::optional<ledger::Hash> SubmitWindow::next_again() {
  if (aside_.empty()) return std::nullopt;
  Item& item = *aside_.begin()->second;
  move(item, Stage::withheld);
  const bool is_among_lowest =
      first_above_lowest(item.turn + 1) == nullptr || withheld_.begin()->second == &item;
  if (!is_among_lowest) move(item, Stage::aside);
  item.steps = steps_;
  return is_among_lowest ? std::optional(item.hash) : std::nullopt;
}

void SubmitWindow::forget(const ledger::Hash& block) {
  const auto found = items_.find(block);
  if (found == items_.end()) return;
  count(found->second, false);
  items_.erase(found);
}

}  // namespace tessera::runner
