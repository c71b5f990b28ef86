#include "transfer/tracking/verdicts.h"

namespace tessera::transfer {

using ledger::Height;

void Verdicts::on_given_up(Range heights, std::span<const HolderId> open_to, Instant now) {
  const bool first = given_up_.empty();
  given_up_.add(heights);
  if (first) look(now);
  for (const HolderId id : open_to) {
    std::optional<Height>& from = party_of(id).open_from;
    from = std::min(from.value_or(heights.begin), heights.begin);
  }
}

void Verdicts::turn_up(HolderId id, std::optional<Height> from) {
  std::optional<Height>& lowest = party_of(id).may_hold_from;
  if (from) lowest = std::min(lowest.value_or(*from), *from);
}

void Verdicts::on_no_longer_mute(HolderId id) {
  if (is_relay(id)) turn_up(id, party_of(id).open_from);
}

void Verdicts::on_described(HolderId id, Height height) {
  given_up_.for_each_within({height, height + 1}, [&](Range /*range*/) {
    turn_up(id, std::min(party_of(id).open_from.value_or(height), height));
  });
}

void Verdicts::look(Instant now) {
  std::erase_if(seen_, [&](const auto& each) { return !holders_.contains(each.first); });
  for (const auto& [id, holder] : holders_) {
    if (!is_relay(id)) break;
    const Seen is{holder.path(now) != nullptr, holder.tip != nullptr ? holder.tip->height : 0};
    const Seen was = std::exchange(seen_[id], is);
    const std::optional<Height> from = party_of(id).open_from;
    // A relay's tip comes a little after the relay, and counts as a rise then.
    const bool reaches = is.tip >= from;
    const bool rose = is.tip > was.tip && was.tip + 1 < given_up_.ranges().back().end;
    if (is.in_reach && reaches && (!was.in_reach || rose)) turn_up(id, from);
  }
}

Verdicts::Outcome Verdicts::advance(bool spoken, Instant now) {
  awaits_relays_ = false;
  if (given_up_.empty()) return {};
  look(now);
  const bool has_a_relay =
      spoken || std::ranges::any_of(seen_, [](const auto& each) { return each.second.in_reach; });
  Outcome outcome;
  for (auto& [id, party] : parties_) {
    if (!party.may_hold_from) continue;
    if (now < party.rests_until) {
      outcome.next = std::min(outcome.next, party.rests_until);
      continue;
    }
    awaits_relays_ = !has_a_relay;
    if (awaits_relays_) continue;
    outcome.withdrawn = std::min(outcome.withdrawn.value_or(UINT32_MAX), *party.may_hold_from);
    party.rest = std::clamp(2 * party.rest, kSilenceLimit, kLongestRest);
    party.rests_until = now + party.rest;
  }
  if (!outcome.withdrawn) return outcome;
  given_up_.remove({*outcome.withdrawn, UINT32_MAX});
  for (auto& [id, party] : parties_) {
    if (party.open_from >= outcome.withdrawn) party.open_from.reset();
    if (party.may_hold_from >= outcome.withdrawn) party.may_hold_from.reset();
  }
  return outcome;
}

}  // namespace tessera::transfer
