#include "transfer/coding/range_set.h"

namespace tessera::transfer {

void RangeSet::add(Range range) {
  if (range.begin >= range.end) return;
  if (!empty() && range.begin < ranges_.back().end) remove(range);
  bytes_ += range.size();
  auto after = empty() || range.begin >= ranges_.back().end
                   ? ranges_.end()
                   : std::ranges::upper_bound(ranges_, range.begin, {}, &Range::begin);
  if (after != ranges_.end() && after->begin == range.end) {
    range.end = after->end;
    after = ranges_.erase(after);
  }
  if (after != ranges_.begin() && std::prev(after)->end == range.begin) {
    std::prev(after)->end = range.end;
  } else {
    ranges_.insert(after, range);
  }
}

void RangeSet::remove(Range range) {
  if (range.begin >= range.end) return;
  auto it = ranges_.begin() + (first_ending_after(range.begin) - ranges_.cbegin());
  if (it != ranges_.end() && it->begin < range.begin) {
    const Range whole = *it;
    it->end = range.begin;
    bytes_ -= std::min(whole.end, range.end) - range.begin;
    ++it;
    if (whole.end > range.end) {
      ranges_.insert(it, {range.end, whole.end});
      return;
    }
  }
  const auto first_covered = it;
  for (; it != ranges_.end() && it->end <= range.end; ++it) bytes_ -= it->size();
  if (it != ranges_.end() && it->begin < range.end) {
    bytes_ -= range.end - it->begin;
    it->begin = range.end;
  }
  ranges_.erase(first_covered, it);
}

void RangeSet::remove(const RangeSet& other) {
  RangeSet kept;
  for (const Range& range : ranges_) {
    uint32_t from = range.begin;
    other.for_each_within(range, [&](Range gap) {
      kept.add({from, gap.begin});
      from = gap.end;
    });
    kept.add({from, range.end});
  }
  *this = std::move(kept);
}

std::vector<Range> RangeSet::take_front(uint32_t bytes, size_t ranges) {
  std::vector<Range> taken;
  for (const Range& range : ranges_) {
    if (bytes == 0 || taken.size() == ranges) break;
    taken.push_back({range.begin, range.begin + std::min(bytes, range.size())});
    bytes -= taken.back().size();
  }
  if (!taken.empty()) remove({0, taken.back().end});
  return taken;
}

}  // namespace tessera::transfer
