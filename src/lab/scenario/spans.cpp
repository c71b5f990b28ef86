#include "scenario/spans.h"

#include <algorithm>

namespace tessera::scenario {

Spans& Spans::operator|=(const Spans& other) {
  if (other.empty()) return *this;
  boost::container::small_vector<Span, 8> both;
  std::ranges::merge(spans_, other.spans_, std::back_inserter(both));
  spans_.clear();
  for (const Span& span : both) {
    if (!spans_.empty() && span.begin <= spans_.back().end) {
      spans_.back().end = std::max(spans_.back().end, span.end);
    } else {
      spans_.push_back(span);
    }
  }
  return *this;
}

Spans operator&(const Spans& a, const Spans& b) {
  Spans common;
  for (const Span *i = a.begin(), *j = b.begin(); i != a.end() && j != b.end();) {
    const Span overlap{std::max(i->begin, j->begin), std::min(i->end, j->end)};
    if (overlap.begin < overlap.end) common.spans_.push_back(overlap);
    ++(i->end < j->end ? i : j);
  }
  return common;
}

Spans Spans::operator~() const {
  Spans gaps;
  Duration from = kAlways.begin;
  for (const Span& span : spans_) {
    if (from < span.begin) gaps.spans_.push_back({from, span.begin});
    from = span.end;
  }
  if (from < kAlways.end) gaps.spans_.push_back({from, kAlways.end});
  return gaps;
}

Spans Spans::settled(Duration delay) const {
  Spans later;
  for (const Span& span : spans_) {
    if (span.length() > delay) later.spans_.push_back({span.begin + delay, span.end});
  }
  return later;
}

std::optional<Span> Spans::around(Duration moment) const {
  const auto found = std::ranges::upper_bound(spans_, moment, {}, &Span::end);
  if (found == spans_.end() || !found->contains(moment)) return std::nullopt;
  return *found;
}

bool Spans::covers(Span span) const {
  const std::optional<Span> whole = around(span.begin);
  return whole && span.end <= whole->end;
}

Spans at_least(size_t count, const std::vector<Spans>& sets) {
  std::vector<Spans> by_count(count + 1);
  by_count[0] = kAlways;
  for (const Spans& set : sets) {
    for (size_t found = count; found > 0; --found) by_count[found] |= by_count[found - 1] & set;
  }
  return by_count.back();
}

}  // namespace tessera::scenario
