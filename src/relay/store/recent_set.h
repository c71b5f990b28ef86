// A set that always has the last `capacity` values added, and at most twice as many.
#pragma once

#include <cstddef>

namespace tessera::store {

template <class Set>
class RecentSet {
 public:
  explicit RecentSet(size_t capacity) : capacity_(capacity) {}

  void add(const typename Set::value_type& value) {
    if (newer_.size() >= capacity_) {
      older_.swap(newer_);
      newer_.clear();
    }
    newer_.insert(value);
  }
  template <class Key>
  const typename Set::value_type* find(const Key& key) const {
    for (const Set* set : {&newer_, &older_}) {
      if (const auto found = set->find(key); found != set->end()) return &*found;
    }
    return nullptr;
  }
  template <class Key>
  void erase(const Key& key) {
    newer_.erase(key);
    older_.erase(key);
  }
  // Takes all of its memory now, so that no add() has to move the values.
  void reserve() {
    newer_.reserve(capacity_);
    older_.reserve(capacity_);
  }

 private:
  size_t capacity_;
  Set newer_;
  Set older_;
};

}  // namespace tessera::store
