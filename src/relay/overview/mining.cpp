#include "overview/mining.h"

#include <cmath>
#include <ranges>

namespace tessera::overview {
namespace {

using Doubt = Miner::Doubt;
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

// By a pool's clock. A hundredth more makes up for a slow one.
constexpr double kSecondsPerMs = 1.01e-3;

bool counts(const Miner& miner, Instant now) {
  return (miner.state == State::heard || miner.state == State::dark) && now < miner.heard + kGone;
}

// For wire::kUnheardFor's `age`.
bool is_unheard(const Miner& miner, Duration age, Instant now) {
  return counts(miner, now) &&
         (miner.state == State::dark ||
          (age < kDark && now >= miner.heard + (miner.life_ms != 0 ? age : kRenewal)));
}

// The pool itself has reached this relay.
void meet(Miner& miner) { miner.doubt = std::min(miner.doubt, Doubt::share); }

// By rule 4.
Instant made_at(const Miner& miner, const wire::Life& life, Instant now) {
  if (miner.life_ms == 0) return now;
  const double seconds =
      kSecondsPerMs * (static_cast<double>(life.time_ms) - static_cast<double>(miner.life_ms));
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
  if (entry.doubt == Doubt::share && entry.seen >= kRecount) entry.doubt = Doubt::none;
  while (entry.seen >= 2 * kDay) {
    entry.mined /= 2;
    entry.seen /= 2;
  }
}

void Mining::hear(Entry& entry, bool direct, Instant at) {
  count_blocks(entry, direct && entry.is_watched(at));
  meet(entry);
  entry.direct = direct;
  entry.disputed = 0;
  entry.heard = std::max(entry.heard, at);
  set(entry, State::heard);
}

void Mining::on_subscribed(const std::string& pool, Way way, Instant now) {
  if (Entry& entry = entry_of(pool, now); entry.life_ms == 0) hear(entry, way == Way::direct, now);
}

bool Mining::is_news(const std::string& pool, const wire::Life& life, Instant now) const {
  const auto found = entries_.find(pool);
  return found == entries_.end() ||
         (found->second.doubt != Doubt::all && life.time_ms > found->second.life_ms &&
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
  if (proven) entry.proven = now;
  meet(entry);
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
  const bool is_new = !entries_.contains(pool);
  Entry& entry = entry_of(pool, now);
  if ((is_new || entry.doubt == Doubt::all) && !stated_.contains(pool)) {
    entry.state = State::only_submits;
    meet(entry);
  }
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
  listening_since_ = listening_since;
  for (const auto& [pool, percent] : stated_) {
    if (listed_.contains(pool)) entry_of(pool, now);
  }
  for (Entry& entry : std::views::values(entries_)) {
    const bool is_missed =
        entry.state == State::heard || (entry.state == State::left && now >= entry.heard + kLeave);
    if (is_missed && std::max(entry.heard, listening_since) <= now - kDark) set(entry, State::dark);
    if (now >= entry.heard + kGone) entry.doubt = Doubt::none;
  }
}

double Mining::share_of(const std::string& pool) const {
  const auto found = entries_.find(pool);
  return found != entries_.end() ? share_of(found->second, entries_.size()) : 0;
}

double Mining::share_of(const Miner& miner, size_t pools) const {
  double assumed = 1 / static_cast<double>(pools);
  if (!stated_.empty()) assumed = stated_.contains(miner.pool) ? stated_.at(miner.pool) / 100 : 0;
  const double total =
      static_cast<double>(std::max<size_t>(miner.seen, stated_.empty() ? pools : kDay));
  return (miner.mined + assumed * (total - miner.seen)) / total;
}

wire::Unheard Mining::unheard(Instant now) const {
  std::array<double, wire::kUnheardFor.size()> shares{};
  for (const auto& [pool, entry] : entries_) {
    if (!is_unheard(entry, wire::kUnheardFor.front(), now)) continue;
    const double share = share_of(pool);
    for (size_t step = 0; step < shares.size(); ++step) {
      if (is_unheard(entry, wire::kUnheardFor.at(step), now)) shares.at(step) += share;
    }
  }
  wire::Unheard percent;
  std::ranges::transform(shares, percent.begin(), [](double share) {
    return static_cast<uint8_t>(std::ceil(std::min(100 * share - 1e-6, 100.0)));
  });
  return percent;
}

bool Mining::knows(Instant now) const {
  if (before_ || listening_since_ == kNever) return false;
  double unsure = 0;
  for (const auto& [pool, entry] : entries_) {
    if (entry.doubt != Doubt::none && stated_.empty() &&
        is_unheard(entry, wire::kUnheardFor.front(), now))
      return false;
    const bool is_awaited = now < listening_since_ + kDark && entry.state == State::heard &&
                            entry.life_ms != 0 && now >= entry.heard + kDark;
    unsure += is_awaited ? share_of(pool) : counts(entry, now) ? entry.disputed : 0;
  }
  return unsure < kLargePools;
}

std::vector<std::string> Mining::dark_pools(Instant now) const {
  std::vector<std::string> pools;
  for (const auto& [pool, entry] : entries_) {
    if (entry.state == State::dark && counts(entry, now)) pools.push_back(pool);
  }
  std::ranges::stable_sort(pools, std::greater(),
                           [this](const std::string& pool) { return share_of(pool); });
  return pools;
}

bool Mining::is_current(const Table& table, Instant now) {
  return std::ranges::any_of(table, [&](const Miner& each) {
    return each.doubt == Doubt::none && now < each.heard + kCurrent;
  });
}

Mining::Table Mining::miners() const {
  const auto entries = std::views::values(entries_);
  return before_ ? *before_ : Table(entries.begin(), entries.end());
}

void Mining::restore(const Table& miners) {
  before_ = miners;
  for (const Miner& miner : miners) {
    if (listed_.contains(miner.pool)) entries_[miner.pool] = {miner, blocks_};
  }
}

void Mining::doubt_all(Instant now) {
  before_.emplace();
  for (const std::string& pool : listed_) {
    const Doubt doubt = entries_.contains(pool) ? Doubt::share : Doubt::all;
    Entry& entry = entry_of(pool, now);
    entry.doubt = doubt;
    before_->push_back(entry);
  }
}

void Mining::begin_anew() {
  std::erase_if(entries_, [](const auto& each) { return each.second.doubt == Doubt::all; });
  for (Entry& entry : std::views::values(entries_)) entry.doubt = Doubt::none;
  if (before_) std::erase_if(*before_, [](const Miner& each) { return each.doubt != Doubt::none; });
}

void Mining::adopt(const std::vector<const Table*>& tables, Instant now) {
  // A table that lacks a pool says that it counts for nothing.
  const Miner nothing{.state = State::only_submits, .heard = now - kHistory};
  std::map<std::string, std::vector<Miner>> by_pool;  // and by table
  std::vector<bool> are_current;
  for (size_t i = 0; i < tables.size(); ++i) {
    are_current.push_back(is_current(*tables[i], now));
    for (const Miner& miner : *tables[i]) {
      if (listed_.contains(miner.pool))
        by_pool.try_emplace(miner.pool, tables.size(), nothing).first->second[i] = miner;
    }
  }
  for (const auto& [pool, words] : by_pool) {
    const auto is_witness = [&tables, &all = words](size_t i) {
      return !tables[i]->empty() && all[i].doubt == Doubt::none;
    };
    ptrdiff_t current = 0;
    for (size_t i = 0; i < tables.size(); ++i) current += is_witness(i) && are_current[i];
    std::vector<Miner> told;
    for (size_t i = 0; i < tables.size(); ++i) {
      // Of two, one is honest.
      if (is_witness(i) && (current < 2 || are_current[i])) told.push_back(words[i]);
    }
    if (told.size() >= 2 || is_witness(0)) {
      if (const auto own = entries_.find(pool); own != entries_.end())
        own->second.doubt = Doubt::none;
    } else if (told.size() == 1 && !told.front().pool.empty() && !stated_.empty()) {
      told.push_back(stated_.contains(pool) ? Miner{.pool = pool, .heard = now - kRenewal}
                                            : nothing);
    } else {
      continue;
    }
    adopt(pool, std::move(told), current >= kEnough, by_pool.size(), now);
  }
  for (Entry& entry : std::views::values(entries_)) entry.counted = blocks_;
  before_.reset();
  ++changes_;
}

// Each figure is picked by itself, since a liar may be in the middle with one and far off with the
// rest.
void Mining::adopt(const std::string& pool, std::vector<Miner> told, bool by_median, size_t pools,
                   Instant now) {
  const auto pick = [&](const auto& how_bad) {
    std::ranges::stable_sort(told, {}, how_bad);
    return by_median ? told[told.size() / 2] : told.back();
  };
  const auto share = [&](const Miner& each) {
    return each.pool.empty() ? -1 : share_of(each, pools);
  };
  const Miner shared = pick(share);
  if (shared.pool.empty()) {
    if (const auto own = entries_.find(pool);
        own != entries_.end() && now - kDark >= own->second.proven)
      entries_.erase(own);
    return;
  }
  Entry& entry = entry_of(pool, now);
  entry.mined = shared.mined;
  entry.seen = shared.seen;
  blocks_ = std::max<uint64_t>(blocks_, shared.seen);
  const bool is_proven = now - kDark < entry.proven;
  if (is_proven && entry.heard >= entry.proven) return;  // What the pool has just said is newer.

  const auto stake = [&](const Miner& each) { return counts(each, now) ? share(each) : 0; };
  const auto [least, most] = std::ranges::minmax(told | std::views::transform(stake));
  entry.disputed = by_median ? 0 : most - least;
  entry.state = pick([&](const Miner& each) {
                  return std::tuple(now < each.heard + kGone, counts(each, now),
                                    each.state == State::dark, each.state == State::left);
                }).state;
  entry.heard = pick(&Miner::heard).heard;
  // The latest may be a liar's, and must vouch for no block.
  if (!by_median && entry.state == State::heard)
    entry.heard = std::min(entry.heard, now - kRenewal);
  if (is_proven) return;
  // The worst dates a sign that is passed on earliest.
  const Miner dated = pick([&](const Miner& each) {
    return std::pair(each.life_ms != 0, to_seconds(now - each.life_at) +
                                            kSecondsPerMs * static_cast<double>(each.life_ms));
  });
  entry.life_ms = dated.life_ms;
  entry.life_at = dated.life_at;
}

}  // namespace tessera::overview
