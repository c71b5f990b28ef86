#include "transfer/tracking/extents.h"

namespace tessera::transfer {
namespace {

// Nine calls, so that a lossy way brings all words within it. A relay seldom regains old blocks.
constexpr Duration kExtentLife = 3 * kSilenceLimit;

}  // namespace

void Extents::on_word(const wire::Extent& extent, Instant asked, const wire::RosterPtr& roster) {
  if (roster != roster_) clear();
  roster_ = roster;
  const bool ends_a_pause = asked > last_asked_ + kSilenceLimit;
  last_asked_ = std::max(last_asked_, asked);
  for (const wire::RosterRelay& relay : roster->relays) {
    if (!ends_a_pause && relay.id != extent.relay && !RelaySet(extent.heard)[relay.id]) continue;
    Instant& until = ran_until_.try_emplace(relay.id, asked).first->second;
    until = std::max(until, asked);
  }
  const Word* last = last_of(extent.relay);
  if (last == nullptr || last->asked < asked) words_[extent.relay] = {extent, asked};
}

const Extents::Word* Extents::last_of(wire::RelayId relay) const {
  const auto found = words_.find(relay);
  return found != words_.end() ? &found->second : nullptr;
}

bool Extents::is_down(wire::RelayId relay, Instant now) const {
  const Instant from = std::max(ran_until_.at(relay) + kSilenceLimit, now - wire::kWordLife);
  const auto witnesses =
      std::ranges::count_if(words_, [&](const auto& each) { return each.second.asked >= from; });
  return std::cmp_greater_equal(2 * witnesses, roster_->relays.size());
}

void Extents::advance(Instant now) {
  signers_.reset();
  std::erase_if(words_, [&](const auto& each) { return now >= each.second.asked + kExtentLife; });
  if (words_.empty()) return;
  RelaySet signers;
  for (const wire::RosterRelay& relay : roster_->relays) {
    if (is_down(relay.id, now)) continue;
    if (!words_.contains(relay.id)) return;
    signers.set(relay.id);
  }
  signers_ = signers;
}

RelaySet Extents::pruned_by(const ledger::Entry& entry) const {
  RelaySet relays;
  for (const auto& [relay, word] : words_) {
    if (!signers_[relay]) continue;
    relays[relay] = entry.height < word.extent.lowest_block;
    if (!relays[relay] && entry.work <= word.extent.work) return {};
  }
  return relays;
}

bool Extents::lack_header(ledger::Height height) const {
  return have_spoken() && std::ranges::all_of(words_, [&](const auto& each) {
           return !signers_[each.first] || each.second.extent.root_height >= height;
         });
}

}  // namespace tessera::transfer
