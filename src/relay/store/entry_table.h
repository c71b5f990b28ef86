// A value for some entries of a header tree. Nearly every height has one, so the table is an array
// by height: it fills in order, and no insertion ever moves a million values.
#pragma once

#include <deque>
#include <map>

#include "ledger/header_tree.h"

namespace tessera::store {

template <class Value>
class EntryTable {
 public:
  using Entry = ledger::Entry;

  const Value* find(const Entry* entry) const {
    if (has_slot(entry) && slot(entry).entry == entry) return &slot(entry).value;
    const auto found = siblings_.find({entry->height, entry});
    return found != siblings_.end() ? &found->second : nullptr;
  }
  Value* find(const Entry* entry) { return const_cast<Value*>(std::as_const(*this).find(entry)); }

  // For an entry that has no value.
  void add(const Entry* entry, Value value) {
    if (slots_.empty()) lowest_ = entry->height;
    if (entry->height == lowest_ + slots_.size()) {
      slots_.push_back({entry, std::move(value)});
    } else {
      siblings_.emplace(Key{entry->height, entry}, std::move(value));
    }
  }

  void erase(const Entry* entry) {
    if (has_slot(entry) && slot(entry).entry == entry) slots_[entry->height - lowest_] = {};
    siblings_.erase({entry->height, entry});
  }
  void erase_below(ledger::Height height) {
    for (; !slots_.empty() && lowest_ < height; ++lowest_) slots_.pop_front();
    siblings_.erase(siblings_.begin(), siblings_.lower_bound({height, nullptr}));
  }

  // In no particular order.
  template <class Visit>
  void for_each(const Visit& visit) const {
    for (const auto& [entry, value] : slots_) {
      if (entry != nullptr) visit(value);
    }
    for (const auto& [key, value] : siblings_) visit(value);
  }

 private:
  struct Slot {
    const Entry* entry = nullptr;
    Value value{};
  };
  using Key = std::pair<ledger::Height, const Entry*>;

  bool has_slot(const Entry* entry) const {
    return entry->height >= lowest_ && entry->height - lowest_ < slots_.size();
  }
  const Slot& slot(const Entry* entry) const { return slots_[entry->height - lowest_]; }

  ledger::Height lowest_ = 0;
  std::deque<Slot> slots_;
  std::map<Key, Value> siblings_;
};

}  // namespace tessera::store
