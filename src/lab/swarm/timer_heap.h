// Items that are due at some time.
#pragma once

#include <queue>
#include <tuple>

#include "base/time.h"

namespace tessera::swarm {

// Earliest first; among equals, the first pushed.
template <class Item>
class TimerHeap {
 public:
  void push(Instant due, Item item) { heap_.push({due, pushed_++, item}); }
  Instant next() const { return heap_.empty() ? kNever : heap_.top().due; }
  Item pop() {
    const Item item = heap_.top().item;
    heap_.pop();
    return item;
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
  std::priority_queue<Entry> heap_;
  uint64_t pushed_ = 0;
};

}  // namespace tessera::swarm
