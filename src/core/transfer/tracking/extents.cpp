#include "transfer/tracking/extents.h"

namespace tessera::transfer {
namespace {

// Nine calls, so that a lossy way brings all words within it. A relay seldom regains old blocks.
constexpr Duration kExtentLife = 3 * kSilenceLimit;

}  // namespace

void Extents::on_word(const wire::Extent& extent, Instant asked, const wire::RosterPtr& roster) {
  if (roster != roster_) clear();
  roster_ = roster;
  const Word* last = last_of(extent.relay);
  if (last == nullptr || last->asked < asked) words_[extent.relay] = {extent, asked};
}

const Extents::Word* Extents::last_of(wire::RelayId relay) const {
  const auto found = words_.find(relay);
  return found != words_.end() ? &found->second : nullptr;
}

void Extents::advance(Instant now) {
  std::erase_if(words_, [&](const auto& each) { return now >= each.second.asked + kExtentLife; });
  RelaySet heard;
  for (const auto& [relay, word] : words_) heard |= word.extent.heard;
  const auto is_left_out = [&](const wire::RosterRelay& relay) {
    return heard[relay.id] && !words_.contains(relay.id);
  };
  have_spoken_ = !words_.empty() && 2 * words_.size() >= roster_->relays.size() &&
                 std::ranges::none_of(roster_->relays, is_left_out);
}

Pruning Extents::pruning_of(const ledger::Entry& entry) const {
  Pruning pruning;
  if (!have_spoken()) return pruning;
  for (const wire::RosterRelay& relay : roster_->relays) {
    const Word* word = last_of(relay.id);
    const bool is_below = word != nullptr && entry.height < word->extent.lowest_block;
    if (word != nullptr && !is_below && entry.work <= word->extent.work) return {};
    (is_below ? pruning.by : pruning.others).set(relay.id);
  }
  return pruning.by.any() ? pruning : Pruning{};
}

RelaySet Extents::running() const {
  RelaySet heard;
  for (const auto& [relay, word] : words_) {
    const RelaySet its(word.extent.heard);
    if (2 * its.count() >= roster_->relays.size()) heard |= its;
  }
  return have_spoken() && heard.any() ? heard : ~RelaySet();
}

bool Extents::lack_header(ledger::Height height) const {
  return have_spoken() && std::ranges::all_of(words_, [&](const auto& each) {
           return each.second.extent.root_height >= height;
         });
}

}  // namespace tessera::transfer
