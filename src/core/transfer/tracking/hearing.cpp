#include "transfer/tracking/hearing.h"

namespace tessera::transfer {
namespace {

using Word = Testimony::Word;

// A path's loss is judged by about so many questions: two full windows of blocks.
constexpr uint32_t kRemembered = 1024;

}  // namespace

Word Testimony::word_of(HolderId id) const {
  const auto cell = cells.find(id);
  return cell != cells.end() ? cell->second.word : Word::none;
}

bool Testimony::denied_by_a_relay() const {
  return pruning.by.any() || std::ranges::any_of(cells, [](const auto& cell) {
           return is_relay(cell.first) && cell.second.word == Word::denied;
         });
}

bool Testimony::says_no_more(HolderId id) const {
  return word_of(id) == Word::denied && cells.at(id).passed;
}

bool Testimony::is_no_more() const {
  return std::ranges::any_of(cells, [&](const auto& cell) {
    return cell.second.word == Word::denied && (cell.second.passed || pruning.by.any());
  });
}

void Testimony::on_asked(HolderId id, bool passed) {
  Cell& cell = cells[id];
  if (passed && !cell.passed && cell.word == Word::denied) cell = {};
  cell.passed = passed;
  cell.awaited = true;
}

void Testimony::on_sent(HolderId id) {
  const auto cell = cells.find(id);
  if (cell != cells.end() && cell->second.awaited) ++cell->second.ignored;
}

void Hearing::on_sent(HolderId id) {
  Record& holder = holders_.at(id);
  if (holder.ignored++ == 0) holder.ignored_since = listened_;
}

void Hearing::on_heard(HolderId id) {
  holders_.at(id).ignored = 0;
  heard_ |= is_relay(id);
}

bool Hearing::on_answer(HolderId id, Testimony& block, bool held) {
  on_heard(id);
  heard_ |= block.pruning.by.any();
  Record& holder = holders_.at(id);
  Testimony::Cell& cell = block.cells[id];
  if (cell.ignored > 0 && ++holder.answered == kRemembered) {
    holder.answered /= 2;
    holder.repeated /= 2;
  }
  if (cell.ignored > 1) holder.repeated += cell.ignored - 1;
  const bool news = cell.word < Word::denied;
  // A relay wins no time by describing a block again, nor by denying it in between.
  if (news || (!is_relay(id) && cell.word == Word::denied)) cell.futile = {};
  if (!held && !is_relay(id)) cell.futile = block.waited;
  cell = {held ? Word::described : Word::denied, cell.passed, false, 0, cell.futile};
  return news;
}

void Hearing::on_arrived(const Testimony& block) {
  if (!block.denied_by_a_relay()) return;
  unproven_ = {};
  on_supplied(block);
}

bool Hearing::on_motion(const Testimony& block, bool believed) {
  const auto has_described = [&](HolderId id) { return block.word_of(id) == Word::described; };
  if (std::ranges::none_of(relays(), has_described)) {
    unproven_ += std::min(listened_ - std::exchange(sending_at_, listened_), kLongestStep);
    if (!has_credit()) return false;
  }
  if (believed) on_supplied(block);
  return true;
}

void Hearing::on_supplied(const Testimony& block) {
  for (const auto& [id, cell] : block.cells) {
    if (cell.word != Word::described) continue;
    Record& holder = holders_.at(id);
    if (!is_relay(id)) supplied_ = listened_;
    if (is_relay(id) && holder.standing == Standing::in_reach) holder.supplied = listened_;
  }
}

void Hearing::advance(const std::function<Standing(HolderId)>& standing_of, Instant now) {
  constexpr Duration kPause = kPatience * kSilenceLimit;
  if (listened_ > sending_at_ + kPause || now > last_heard_ + kPause) unproven_ = {};
  if (std::exchange(heard_, false)) {
    listened_ += now - std::max(last_heard_, now - kLongestStep);
    last_heard_ = now;
  }
  for (auto& [id, holder] : holders_) {
    holder.standing = standing_of(id);
    if (holder.standing != Standing::out_of_reach) holder.away_since.reset();
    if (holder.standing == Standing::out_of_reach && !holder.away_since)
      holder.away_since = listened_;
  }
  line_is_lossy_ =
      std::ranges::any_of(relays(), [&](HolderId id) { return holders_.at(id).is_lossy(); });
}

void Hearing::time(Testimony& block, const Facts& facts) const {
  const Duration before = std::exchange(block.timed, listened_).value_or(listened_);
  const Duration step = std::min(listened_ - before, kLongestStep);
  const bool supplied = supplied_ >= before;
  block.waited = supplied ? Duration{} : block.waited + step;
  for (auto& [id, cell] : block.cells) {
    const Record& holder = holders_.at(id);
    if (cell.word == Word::denied) {
      if (supplied && !is_relay(id)) cell.futile = {};
    } else if (cell.word != Word::described) {
      if (cell.awaited && holder.standing != Standing::out_of_reach) cell.futile += step;
    } else if (facts.motion == Motion::some) {
      cell.futile = {};
    } else if ((!facts.lacking || !cell.awaited) && !(is_relay(id) && holder.away_since)) {
      const bool patient =
          facts.motion == Motion::promised || holder.is_lossy() || cell.ignored > 1;
      cell.futile += patient ? step / kPatience : step;
    }
  }
}

bool Hearing::is_mute(const Record& holder, uint32_t most_ignored) const {
  return holder.ignored >= most_ignored && listened_ - holder.ignored_since >= kSilenceLimit;
}

bool Hearing::all_relays_deny(const Testimony& block) const {
  return !relays().empty() && std::ranges::all_of(relays(), [&](HolderId id) {
    return block.word_of(id) == Word::denied;
  });
}

bool Hearing::stays_away(HolderId id, const Facts& facts) const {
  const std::optional<Duration>& since = holders_.at(id).away_since;
  const bool patient = line_is_lossy_ || (is_relay(id) && facts.running[id]);
  return since && listened_ - *since >= (patient ? kPatience : 1) * kSilenceLimit;
}

bool Hearing::awaits_neighbours(const Testimony& block, const Facts& facts) const {
  if (!facts.at_stake || !has_credit() ||
      std::ranges::all_of(holders_ | std::views::keys, is_relay))
    return false;
  RelaySet may_have = block.pruning.others;
  for (const HolderId id : relays())
    may_have[id] = block.word_of(id) != Word::denied && !block.pruning.by[id];
  const int patience = (may_have & facts.running).any() ? kPatience : 1;
  return may_have.any() && block.waited < patience * kSilenceLimit;
}

bool Hearing::rules_out(HolderId id, const Testimony& block, const Facts& facts,
                        bool relays_deny) const {
  const Record& holder = holders_.at(id);
  const auto found = block.cells.find(id);
  const Testimony::Cell cell = found != block.cells.end() ? found->second : Testimony::Cell{};
  const bool by_chance = !is_relay(id) && relays_deny;
  if (is_relay(id) ? block.pruning.by[id] && cell.word != Word::described
                   : block.pruning.is_by_all() && cell.word == Word::denied)
    return true;
  if ((holder.away_since && by_chance) || stays_away(id, facts)) return true;
  const uint32_t most_ignored = holder.patience() * kMostIgnored;
  if (cell.word != Word::denied && holder.supplied > listened_ - holder.patience() * kSilenceLimit)
    return false;
  const bool lapsed = cell.futile >= kSilenceLimit;
  if (cell.word < Word::denied) {
    const uint32_t enough = by_chance ? kMostIgnoredOfStock : most_ignored;
    return (lapsed && cell.ignored >= enough) ||
           (cell.futile >= kLongestStep && is_mute(holder, enough));
  }
  if (cell.ignored >= most_ignored || (cell.awaited && is_mute(holder, most_ignored))) return true;
  if (cell.word == Word::denied)
    return is_relay(id) ? cell.passed || !facts.has_passed(id) : by_chance || lapsed;
  return lapsed || holder.standing == Standing::discredited ||
         (!is_relay(id) && !(facts.believes_neighbours && has_credit()));
}

bool Hearing::nobody_has(const Testimony& block, const Facts& facts) const {
  const bool relays_deny = all_relays_deny(block);
  return (facts.lacking || facts.motion != Motion::some) && !awaits_neighbours(block, facts) &&
         std::ranges::all_of(holders_, [&](const auto& holder) {
           return rules_out(holder.first, block, facts, relays_deny);
         });
}

}  // namespace tessera::transfer
