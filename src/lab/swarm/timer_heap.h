// Items that are due at some time.
#pragma once

#include <algorithm>
#include <tuple>
#include <vector>

#include "base/time.h"

namespace tessera::swarm {

// Earliest first; among equals, the first pushed.
template <class Item>
class TimerHeap {
 public:
  void push(Instant due, Item item) {
    heap_.push_back({due, pushed_++, item});
    std::push_heap(heap_.begin(), heap_.end());
  }
  bool empty() const { return heap_.empty(); }
  Instant next() const { return heap_.empty() ? kNever : heap_.front().due; }
  Item first() const { return heap_.front().item; }
  Item pop() {
    const Item item = first();
    std::pop_heap(heap_.begin(), heap_.end());
    heap_.pop_back();
    return item;
  }
  // In no order.
  template <class Visit>
  void for_each(Visit visit) const {
    for (const Entry& entry : heap_) visit(entry.item);
  }

 private:
  struct Entry {
    Instant due;
    uint64_t order;
    Item item;
    bool operator<(const Entry& other) const {
      return std::tie(due, order) > std::tie(other.due, other.order);
    }
  };
  std::vector<Entry> heap_;
  uint64_t pushed_ = 0;
};

}  // namespace tessera::swarm
