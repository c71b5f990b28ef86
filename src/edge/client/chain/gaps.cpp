#include "client/chain/gaps.h"

namespace tessera::client {

using ledger::Height;

Gaps::Gaps(const Memory& memory) : until_(memory.gaps_until) {
  for (const auto& [first, last] : memory.gaps) skipped_.add({first, last + 1});
}

void Gaps::save(Memory& memory) const {
  const std::vector<wire::Range>& all = skipped_.ranges();
  for (const wire::Range& range : std::span(all).last(std::min(all.size(), kMostRanges)))
    memory.gaps.emplace_back(range.begin, range.end - 1);
  if (!all.empty()) memory.gaps.front().first = all.front().begin;
  memory.gaps_until = until_;
}

void Gaps::add(Height first, Height last, Height tip) {
  skipped_.add({first, last + 1});
  until_ = std::max(tip, last) + kWeekOfHeights;
}

void Gaps::on_tip(Height tip) {
  if (tip > until_) skipped_ = sought_ = {};
}

void Gaps::on_held(Height height) {
  skipped_.remove({height, height + 1});
  give_up(height, height);
}

void Gaps::seek_from(Height lowest_block) {
  skipped_.for_each_within({lowest_block, UINT32_MAX},
                           [&](wire::Range range) { sought_.add(range); });
}

bool Gaps::is_sought(Height height) const {
  bool found = false;
  sought_.for_each_within({height, height + 1}, [&](wire::Range /*range*/) { found = true; });
  return found;
}

}  // namespace tessera::client
