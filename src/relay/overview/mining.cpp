#include "overview/mining.h"

#include <cmath>
#include <ranges>

namespace tessera::overview {
namespace {

using State = Miner::State;

constexpr Duration kDark = wire::kUnheardFor.back();
constexpr uint32_t kDay = BlockLog::kRecent;
// A pool that gives no signs of life subscribes more often than this.
constexpr Duration kRenewal = wire::kUnheardFor.end()[-2];
// A claim that comes later is not the miner's.
constexpr Duration kLateClaim = 1s;
constexpr size_t kMostRuns = 64;
constexpr double kLargePools = 0.05;
// A pool that was heard so lately needs no signature checked.
constexpr Duration kJustHeard = 500ms;
// A pool offers a block's descendants to one relay only. So a block that follows a pool's this
// closely, and that no other has offered, is taken for the same pool's.
constexpr Duration kRun = 300ms;
// A smaller pool's state waits for the record's next regular write.
constexpr double kWorthAWrite = 0.01;

bool counts(const Miner& miner, Instant now) {
  return (miner.state == State::heard || miner.state == State::dark) && now < miner.heard + kGone;
}

// By rule 4. A hundredth more makes up for any pool's slow clock.
Instant made_at(const Miner& miner, const wire::Life& life, Instant now) {
  if (miner.life_ms == 0) return now;
  const double seconds =
      1.01e-3 * (static_cast<double>(life.time_ms) - static_cast<double>(miner.life_ms));
  return miner.life_at + from_seconds(std::min(seconds, to_seconds(now - miner.life_at)));
}

}  // namespace

void Mining::set_roster(const wire::Roster& roster) {
  listed_.clear();
  for (const wire::RosterPool& pool : roster.pools) listed_.insert(pool.name);
  std::erase_if(entries_, [&](const auto& entry) { return !listed_.contains(entry.first); });
}

// A new one has had no part in the blocks so far, and is about to be dark.
Mining::Entry& Mining::entry_of(const std::string& pool, Instant now) {
  const auto [found, is_new] = entries_.try_emplace(pool);
  if (is_new) {
    const auto seen = static_cast<uint32_t>(std::min<uint64_t>(blocks_, kDay));
    found->second = {{.pool = pool, .heard = now - kRenewal, .seen = seen}, blocks_};
  }
  return found->second;
}

void Mining::set(Entry& entry, State state) {
  if (std::exchange(entry.state, state) != state && share_of(entry.pool) >= kWorthAWrite)
    ++changes_;
}

void Mining::count_blocks(Entry& entry, bool watched) {
  const uint64_t blocks = blocks_ - std::exchange(entry.counted, blocks_);
  if (watched || entry.state == State::only_submits) entry.seen += static_cast<uint32_t>(blocks);
  while (entry.seen >= 2 * kDay) {
    entry.mined /= 2;
    entry.seen /= 2;
  }
}

void Mining::hear(Entry& entry, bool direct, Instant at) {
  count_blocks(entry, direct && entry.is_watched(at));
  entry.direct = direct;
  entry.heard = std::max(entry.heard, at);
  set(entry, State::heard);
}

void Mining::on_subscribed(const std::string& pool, Way way, Instant now) {
  if (Entry& entry = entry_of(pool, now); entry.life_ms == 0) hear(entry, way == Way::direct, now);
}

bool Mining::is_news(const std::string& pool, const wire::Life& life, Instant now) const {
  const auto found = entries_.find(pool);
  return found == entries_.end() ||
         (life.time_ms > found->second.life_ms &&
          (life.state == wire::Life::State::leaving || now >= found->second.heard + kJustHeard));
}

// Notes the run. One that had fallen silent before this began has been replaced by it.
bool Mining::is_last_run(Entry& entry, const wire::Life& life, Instant now) {
  if (entry.runs.size() == kMostRuns && !entry.runs.contains(life.run))
    entry.runs.erase(
        std::ranges::min_element(entry.runs, {}, [](auto& each) { return each.second.last; }));
  Run& run = entry.runs.try_emplace(life.run, Run{now, now}).first->second;
  run.last = life.state == wire::Life::State::leaving ? kLongAgo : now;
  return std::ranges::none_of(std::views::values(entry.runs), [&](const Run& other) {
    return other.last > std::max(run.first, now - kLeave);
  });
}

void Mining::on_life(const std::string& pool, const wire::Life& life, Way way, Instant now) {
  const bool proven = way != Way::signed_only;
  if (!proven && !is_news(pool, life, now)) return;
  Entry& entry = entry_of(pool, now);
  const auto run = entry.runs.find(life.run);
  if (run != entry.runs.end() && run->second.last == kLongAgo) return;  // It was overtaken.
  entry.life_at = proven ? now : made_at(entry, life, now);
  entry.life_ms = life.time_ms;
  if (now >= entry.life_at + kDark) return;
  const bool is_last = is_last_run(entry, life, now);
  if (life.state == wire::Life::State::served)
    return hear(entry, way == Way::direct, entry.life_at);
  if (entry.state == State::dark) return;
  if (life.state == wire::Life::State::cut_off) {
    if (entry.state != State::heard) entry.heard = now - kRenewal;
    set(entry, State::heard);
  } else if (is_last) {
    entry.heard = now;
    set(entry, State::left);
  }
}

void Mining::credit(Recent& recent, const std::string& pool, Instant now) {
  if (const auto former = entries_.find(recent.pool); former != entries_.end())
    former->second.mined -= std::min(former->second.mined, 1U);
  recent.pool.clear();
  const bool only_submits = !entries_.contains(pool) && !stated_.contains(pool);
  Entry& entry = entry_of(pool, now);
  if (only_submits) entry.state = State::only_submits;
  const bool watched = entry.is_watched(now);
  if (watched || entry.state == State::only_submits) {
    ++entry.mined;
    recent.pool = pool;
  }
  count_blocks(entry, watched);
  if (recent.offered && counts(entry, now)) hear(entry, watched, now);
}

void Mining::on_block(const ledger::Hash& block, const std::string& pool, Instant now) {
  const bool in_run = pool.empty() && !recent_.empty() && now < recent_.front().at + kRun;
  const std::string source = in_run ? recent_.front().pool : pool;
  recent_.push_front({.block = block, .at = now, .offered = !pool.empty()});
  if (blocks_ > 0 || listed_.contains(source)) ++blocks_;
  if (listed_.contains(source)) credit(recent_.front(), source, now);
}

void Mining::on_claim(const ledger::Hash& block, const std::string& pool, Instant now) {
  const auto recent = std::ranges::find(recent_, block, &Recent::block);
  if (recent == recent_.end() || now >= recent->at + kLateClaim ||
      std::exchange(recent->offered, true))
    return;
  blocks_ = std::max<uint64_t>(blocks_, 1);
  credit(*recent, pool, now);
}

void Mining::review(Instant listening_since, Instant now) {
  for (const auto& [pool, percent] : stated_) {
    if (listed_.contains(pool)) entry_of(pool, now);
  }
  for (Entry& entry : std::views::values(entries_)) {
    const bool is_missed =
        entry.state == State::heard || (entry.state == State::left && now >= entry.heard + kLeave);
    if (is_missed && std::max(entry.heard, listening_since) <= now - kDark) set(entry, State::dark);
  }
}

double Mining::share_of(const std::string& pool) const {
  const auto found = entries_.find(pool);
  if (found == entries_.end()) return 0;
  const Miner& miner = found->second;
  const auto pools = static_cast<double>(entries_.size());
  double assumed = 1 / pools;
  if (!stated_.empty()) assumed = stated_.contains(pool) ? stated_.at(pool) / 100 : 0;
  const double total = std::max<double>(miner.seen, stated_.empty() ? pools : kDay);
  return (miner.mined + assumed * (total - miner.seen)) / total;
}

wire::Unheard Mining::unheard(Instant now) const {
  std::array<double, wire::kUnheardFor.size()> shares{};
  for (const auto& [pool, entry] : entries_) {
    const bool dark = entry.state == State::dark;
    if (!counts(entry, now) || (!dark && now < entry.heard + wire::kUnheardFor.front())) continue;
    const double share = share_of(pool);
    for (size_t step = 0; step < shares.size(); ++step) {
      const Duration age = wire::kUnheardFor.at(step);
      if (dark || (age < kDark && now >= entry.heard + (entry.life_ms != 0 ? age : kRenewal)))
        shares.at(step) += share;
    }
  }
  wire::Unheard percent;
  std::ranges::transform(shares, percent.begin(), [](double share) {
    return static_cast<uint8_t>(std::ceil(std::min(100 * share - 1e-6, 100.0)));
  });
  return percent;
}

bool Mining::is_unsure(Instant listening_since, Instant now) const {
  if (listening_since <= now - kDark) return false;
  double share = 0;
  for (const auto& [pool, entry] : entries_) {
    if (entry.state == State::heard && entry.life_ms != 0 && now >= entry.heard + kDark)
      share += share_of(pool);
  }
  return share >= kLargePools;
}

std::vector<std::string> Mining::dark_pools(Instant now) const {
  std::vector<std::string> pools;
  for (const auto& [pool, entry] : entries_) {
    if (entry.state == State::dark && counts(entry, now)) pools.push_back(pool);
  }
  std::ranges::stable_sort(pools, std::greater(), std::bind_front(&Mining::share_of, this));
  return pools;
}

std::vector<Miner> Mining::miners() const {
  const auto entries = std::views::values(entries_);
  return {entries.begin(), entries.end()};
}

// What this relay has heard since its start is newer.
void Mining::adopt(std::span<const Miner> miners) {
  for (const Miner& miner : miners) blocks_ = std::max<uint64_t>(blocks_, miner.seen);
  for (const Miner& miner : miners) {
    if (!listed_.contains(miner.pool)) continue;
    Entry& entry = entries_[miner.pool];
    if (entry.life_ms == 0 && !entry.direct) entry = {miner};
    entry.mined = miner.mined;
    entry.seen = miner.seen;
  }
  for (Entry& entry : std::views::values(entries_)) entry.counted = blocks_;
}

}  // namespace tessera::overview
