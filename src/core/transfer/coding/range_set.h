// A set of byte offsets, held as sorted ranges that neither overlap nor touch.
#pragma once

#include <algorithm>
#include <vector>

#include "wire/messages.h"

namespace tessera::transfer {

using wire::Range;

class RangeSet {
 public:
  RangeSet() = default;
  explicit RangeSet(Range range) { add(range); }

  // Adding in ascending order costs O(1).
  void add(Range range);
  void remove(Range range);
  void remove(const RangeSet& other);
  // Removes and returns the lowest offsets: at most `bytes` of them, in at most `ranges` ranges.
  std::vector<Range> take_front(uint32_t bytes, size_t ranges);

  // Calls `visit` with each part of `range` that is in the set.
  template <class Visit>
  void for_each_within(Range range, Visit visit) const {
    for (auto it = first_ending_after(range.begin); it != ranges_.end() && it->begin < range.end;
         ++it) {
      visit(Range{std::max(it->begin, range.begin), std::min(it->end, range.end)});
    }
  }

  bool contains(Range range) const {
    const auto it = first_ending_after(range.begin);
    return it != ranges_.end() && it->begin <= range.begin && range.end <= it->end;
  }
  bool contains(uint32_t offset) const { return contains({offset, offset + 1}); }
  // Whether removing `range` would cut one range in two.
  bool surrounds(Range range) const {
    const auto it = first_ending_after(range.end);
    return it != ranges_.end() && it->begin < range.begin;
  }
  bool empty() const { return ranges_.empty(); }
  uint32_t bytes() const { return bytes_; }
  const std::vector<Range>& ranges() const { return ranges_; }

 private:
  std::vector<Range>::const_iterator first_ending_after(uint32_t offset) const {
    return std::ranges::upper_bound(ranges_, offset, {}, &Range::end);
  }

  std::vector<Range> ranges_;
  uint32_t bytes_ = 0;
};

}  // namespace tessera::transfer
