#include "transfer/tracking/block_table.h"

namespace tessera::transfer {
namespace {

// Blocks that are not under way, as nobody has them or there is no room, are looked past up to this
// many. That bounds the cost of a pass.
constexpr size_t kMostPassed = 512;

}  // namespace

BlockTable::Word BlockTable::Row::word_of(HolderId id) const {
  const auto cell = cells.find(id);
  return cell != cells.end() ? cell->second.word : Word::none;
}

bool BlockTable::Row::denied_by_a_relay() const {
  return std::ranges::any_of(cells, [](const auto& cell) {
    return is_relay(cell.first) && cell.second.word == Word::denied;
  });
}

void BlockTable::set_relays(const std::vector<HolderId>& relays) {
  for (const HolderId id : relays) silent_since_.try_emplace(id, kNever);
}

void BlockTable::on_removed(HolderId id) {
  silent_since_.erase(id);
  for (auto& [place, row] : rows_) row.cells.erase(id);
}

bool BlockTable::want(const ledger::Entry& entry) {
  return rows_.try_emplace({entry.height, entry.hash}, Row{.entry = &entry}).second;
}

BlockTable::Row* BlockTable::find(const ledger::Entry& entry) {
  const auto row = rows_.find({entry.height, entry.hash});
  return row != rows_.end() ? &row->second : nullptr;
}

bool BlockTable::asked(const ledger::Entry& entry, HolderId id) const {
  const auto row = rows_.find({entry.height, entry.hash});
  if (row == rows_.end()) return false;
  const auto cell = row->second.cells.find(id);
  return cell != row->second.cells.end() && cell->second.awaited;
}

bool BlockTable::said(const ledger::Entry& entry, HolderId id, Word word) const {
  const auto row = rows_.find({entry.height, entry.hash});
  return row != rows_.end() && row->second.word_of(id) == word;
}

void BlockTable::on_listed(const ledger::Entry& entry, HolderId id) {
  Row* row = find(entry);
  if (row != nullptr && row->word_of(id) != Word::described) row->cells[id].word = Word::listed;
}

void BlockTable::on_answer(const ledger::Entry& entry, HolderId id, bool held) {
  if (const auto relay = silent_since_.find(id); relay != silent_since_.end()) {
    relay->second = kNever;
  }
  Row* row = find(entry);
  if (row == nullptr) return;
  const Word word = held ? Word::described : Word::denied;
  const bool news = std::exchange(row->cells[id], {word}).word < Word::denied;
  // A round that all have denied is over.
  const auto awaited = [](const auto& cell) { return cell.second.awaited; };
  if (news && !held && !row->fetching && std::ranges::none_of(row->cells, awaited)) row->retry = {};
}

bool BlockTable::denied_by_all(const Row& row, Instant now) const {
  return row.denied_by_a_relay() && std::ranges::all_of(silent_since_, [&](const auto& relay) {
           const Word word = row.word_of(relay.first);
           const bool gone = now - kSilenceLimit >= std::min(relay.second, row.first_asked);
           return word == Word::denied || (word != Word::described && gone);
         });
}

void BlockTable::ask(Row& row, const Owner& owner, Decisions& decisions, Instant now) {
  const auto silent = [](const auto& cell) { return cell.second.awaited; };
  if (!row.fetching && row.width <= kWidening && std::ranges::any_of(row.cells, silent))
    ++decisions.unanswered;
  std::vector<Candidate> candidates = owner.candidates(*row.entry, now);
  std::ranges::stable_sort(candidates, {},
                           [&](const Candidate& one) { return row.word_of(one.id); });
  if (candidates.size() > row.width) candidates.resize(row.width);
  for (const Candidate& candidate : candidates) {
    row.cells[candidate.id].awaited = true;
    decisions.questions[candidate.id].push_back(row.entry->hash);
  }
  row.retry.on_asked(now);
  row.timeout = candidates.empty() ? kRetryLimit : candidates.front().timeout;
  if (candidates.empty()) return;
  ++decisions.asked;
  row.first_asked = std::min(row.first_asked, now);
  row.width = std::max(row.width, kWidening * static_cast<uint32_t>(candidates.size()));
  if (!row.denied_by_a_relay()) return;
  for (auto& [id, since] : silent_since_) {
    if (row.word_of(id) < Word::denied) since = std::min(since, now);
  }
}

Instant BlockTable::advance(Row& row, State state, const Owner& owner, Decisions& decisions,
                            Instant now) {
  const bool fetching = state != State::lacking;
  if (std::exchange(row.fetching, fetching) != fetching) {
    row.retry = {};
    if (fetching) row.retry.on_asked(now);
  }
  const auto due = [&] {
    if (state == State::fetching) return row.retry.recheck_at();
    return row.retry.retransmit_at(fetching ? kRetryLimit : row.timeout);
  };
  if (now >= due()) ask(row, owner, decisions, now);
  return due();
}

BlockTable::Decisions BlockTable::advance(const Owner& owner, size_t window, Instant now,
                                          size_t batch) {
  Decisions decisions;
  size_t active = 0;
  size_t passed = 0;
  for (auto it = rows_.begin(); it != rows_.end() && active < window && passed < kMostPassed;) {
    if (decisions.asked == batch) {
      decisions.next = now;
      break;
    }
    Row& row = it->second;
    const State state = owner.state_of(*row.entry);
    const bool denied = state == State::lacking && denied_by_all(row, now);
    const bool gone = denied && owner.may_give_up(*row.entry);
    if (gone) decisions.unavailable.push_back(row.entry);
    const bool in_the_way = denied && rows_.size() > kMostPassed && owner.is_rival(*row.entry);
    if (gone || in_the_way || state == State::unwanted) {
      it = rows_.erase(it);
      continue;
    }
    ++it;
    const bool waiting = state == State::waiting;
    ++(waiting || (state == State::lacking && row.denied_by_a_relay()) ? passed : active);
    const Instant next = waiting ? now + kRetryLimit : advance(row, state, owner, decisions, now);
    decisions.next = std::min(decisions.next, next);
  }
  return decisions;
}

}  // namespace tessera::transfer
