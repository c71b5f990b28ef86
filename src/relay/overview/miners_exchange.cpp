#include "overview/miners_exchange.h"

namespace tessera::overview {
namespace {

// Longer than any round trip between relays.
constexpr Duration kAskAgain = 500ms;

}  // namespace

Miners MinersExchange::answer(const AskMiners& ask, Instant now) const {
  std::map<PoolMark, Miner> by_mark;
  const auto doubts = [](const Miner& miner) { return miner.doubt != Miner::Doubt::none; };
  if (const Mining::Table table = mining_.miners(); !std::ranges::all_of(table, doubts)) {
    for (const Miner& miner : table) by_mark[mark_of(miner.pool)] = miner;
  }
  Miners page{.after = ask.after};
  for (auto next = by_mark.upper_bound(ask.after);
       next != by_mark.end() && page.miners.size() < page.miners.capacity(); ++next) {
    const auto& [mark, miner] = *next;
    page.miners.push_back({mark, static_cast<uint8_t>(miner.state), now - miner.heard, miner.mined,
                           miner.seen, miner.life_ms, now - miner.life_at, doubts(miner)});
  }
  return page;
}

void MinersExchange::on_answer(wire::RelayId peer, const Miners& page, Instant sent) {
  const auto found = answers_.find(peer);
  if (found == answers_.end()) return;
  Answer& answer = found->second;
  if (answer.ask_at == kNever || page.after != answer.next.after) return;
  std::map<PoolMark, std::string_view> names;
  for (const std::string& pool : mining_.listed()) names[mark_of(pool)] = pool;
  const auto at = [&](Duration ago) { return sent - std::clamp<Duration>(ago, 0s, kHistory); };
  for (const Miners::Told& told : page.miners) {
    if (std::exchange(answer.next.after, std::max(answer.next.after, told.pool)) >= told.pool ||
        !names.contains(told.pool))
      continue;
    const Miner::State state = std::min(Miner::State{told.state}, Miner::State::only_submits);
    answer.table.push_back({std::string(names.at(told.pool)), state, at(told.heard_ago), told.mined,
                            told.seen, told.life_ms, at(told.life_ago),
                            told.doubts ? Miner::Doubt::all : Miner::Doubt::none});
  }
  answer.ask_at = page.miners.size() < page.miners.capacity() ? kNever : kLongAgo;
}

std::map<wire::RelayId, AskMiners> MinersExchange::advance(std::span<const wire::RelayId> heard,
                                                           size_t peers, Instant now) {
  if (now - Mining::kCurrent >= std::exchange(listened_, now)) {
    own_ = mining_.miners();
    mining_.fall_behind();
    answers_.clear();
    weighed_ = 0;
    began_ = now;
  }
  std::map<wire::RelayId, AskMiners> asks;
  if (began_ == kNever) return asks;
  bool awaits = false;
  for (const wire::RelayId peer : heard) {
    Answer& answer = answers_[peer];
    awaits |= answer.ask_at != kNever && now < began_ + kPatience;
    if (now < answer.ask_at) continue;
    answer.ask_at = now + kAskAgain;
    asks[peer] = answer.next;
  }

  std::vector<const Mining::Table*> tables{&own_};
  for (const auto& [peer, answer] : answers_) {
    if (answer.ask_at == kNever) tables.push_back(&answer.table);
  }
  const auto is_current = [&](const auto* table) { return Mining::is_current(*table, now); };
  const bool has_enough = std::ranges::count_if(tables, is_current) >= Mining::kEnough;
  if (awaits && !has_enough) return asks;
  if (std::exchange(weighed_, tables.size()) < tables.size()) mining_.adopt(tables, now);
  if (has_enough || tables.size() > peers || now >= began_ + Mining::kCurrent) {
    answers_.clear();
    began_ = kNever;
  }
  return asks;
}

}  // namespace tessera::overview
