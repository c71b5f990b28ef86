#include "overview/block_log.h"

#include <cmath>
#include <ranges>

#include "wire/statements.h"

namespace tessera::overview {
namespace {

// A wait is counted once the relay by which the block entered has had two chances to say so.
constexpr Duration kNewsTime = 2200ms;
// Until then, two relays' counts differ by the reports that are on their way.
constexpr Duration kReportsTime = 2 * wire::kReportPeriod;
constexpr uint32_t kBlocksRemembered = 8 * sizeof(Client::blocks);

// False if as much is known of that relay.
bool add_passage(Block& block, const Passage& passage) {
  const auto known = std::ranges::find(block.passages, passage.relay, &Passage::relay);
  if (known != block.passages.end()) {
    if (!known->is_lack() || (passage.is_lack() && passage.held <= known->held)) return false;
    block.passages.erase(known);
  }
  block.passages.insert(
      std::ranges::upper_bound(block.passages, passage.given, {}, &Passage::given), passage);
  block.began = std::min(block.began, passage.offered);
  return true;
}

// False if the client has reported that block before. One that is too old to be remembered is new
// only when the client's `tip` passes it.
bool note(Client& client, const Block& block, uint32_t tip) {
  const uint32_t number = block.number;
  if (number > client.last_block) {
    const uint32_t ahead = number - std::exchange(client.last_block, number);
    client.blocks = ahead < kBlocksRemembered ? client.blocks << ahead : 0;
  }
  const uint32_t behind = client.last_block - number;
  if (behind >= kBlocksRemembered) return client.height < block.height && block.height <= tip;
  if ((client.blocks >> behind & 1) != 0) return false;
  client.blocks |= uint32_t{1} << behind;
  return true;
}

// A full list keeps the slowest.
void add_late(std::vector<Block::Late>& late, const Prefix& prefix, Duration delay) {
  auto entry = std::ranges::find(late, prefix, &Block::Late::prefix);
  if (entry == late.end() && late.size() < BlockLog::kMostLate) {
    entry = late.insert(entry, {prefix});
  } else if (entry == late.end()) {
    entry = std::ranges::min_element(late, {}, &Block::Late::longest);
    if (entry->longest >= delay) return;
    *entry = {prefix};
  }
  ++entry->clients;
  entry->longest = std::max(entry->longest, delay);
}

// A client that never gets a block reports only its lower tip.
struct Waiter {
  Waiter(const Client& of, Instant waited_until)
      : height(of.height),
        since(of.uptime_ds != 0 ? std::max(of.known_since(), of.local.settled) : kNever),
        until(waited_until),
        client(&of) {}

  bool awaits(const Block& block) const {
    return height < block.height && since <= block.given() &&
           until - kClientDeadline > block.given() && !has_reported(block);
  }
  // It may hold a block above its tip.
  bool has_reported(const Block& block) const {
    const uint32_t behind = last_block - block.number;
    return behind < kBlocksRemembered && (blocks >> behind & 1) != 0;
  }

  uint32_t height;
  Instant since;
  Instant until;
  const Client* client;
  uint32_t last_block = client->last_block;
  uint32_t blocks = client->blocks;
};

std::vector<Waiter> waiters_of(BlockLog::Clients clients) {
  std::vector<Waiter> waiters;
  waiters.reserve(clients.size());
  for (const Client* client : clients) waiters.emplace_back(*client, client->heard);
  return waiters;
}

// The first few tell which networks suffer, and how long. The rest count as the last of those.
void add_waiters(Block& block, std::span<const Waiter> waiters, size_t most_named) {
  size_t count = 0;
  Duration delay{};
  for (const Waiter& waiter : waiters) {
    if (!waiter.awaits(block) || ++count > most_named) continue;
    delay = waiter.until - block.base;
    block.delays.add(delay);
    add_late(block.late, waiter.client->prefix, delay);
  }
  if (count > most_named) block.delays.add(delay, count - most_named);
  block.late_clients += count;
}

uint64_t blocks_summed(const History& history) {
  uint64_t blocks = 0;
  for (const Period& hour : history.hours) blocks += hour.blocks;
  return blocks;
}

}  // namespace

void BlockLog::Totals::Waits::add(Duration wait) {
  ++counts.at(std::ranges::lower_bound(kBounds, wait) - kBounds.begin());
  seconds += std::max(to_seconds(wait), 0.0);
}

Block* BlockLog::find(uint32_t short_name) {
  const auto number = numbers_.find(short_name);
  if (number == numbers_.end()) return nullptr;
  // Nearly all that are asked for are among the newest.
  return &*std::ranges::find(history_.blocks.rbegin(), history_.blocks.rend(), number->second,
                             &Block::number);
}

void BlockLog::add(Block block) {
  block.number = ++last_number_;
  numbers_[wire::short_name(block.hash)] = block.number;
  const auto before =
      std::ranges::find_if(history_.blocks.rbegin(), history_.blocks.rend(),
                           [&](const Block& each) { return each.began <= block.began; });
  history_.blocks.insert(before.base(), std::move(block));
}

void BlockLog::on_passage(const Block& block) {
  const Passage& passage = block.passages.front();
  Block* known = find(wire::short_name(block.hash));
  if (known == nullptr) {
    Block first = block;
    first.began = first.base = passage.offered;
    add(std::move(first));
  } else {
    if (known->hash != block.hash || !add_passage(*known, passage)) return;
    const bool is_first = known->given() == passage.given;
    for (auto [own, told] : {std::tie(known->pool, block.pool),
                             std::tie(known->brought_by.value, block.brought_by.value)}) {
      if (own.empty() || (!told.empty() && is_first)) own = told;
    }
  }
  waits_.push_back({wire::short_name(block.hash), passage.held});
}

void BlockLog::on_relay_tip(wire::RelayId relay, uint32_t height, Instant started, Instant at) {
  for (Block& block : history_.blocks) {
    if (height < block.height && started <= block.given() && at - block.given() > kRelayDeadline)
      add_passage(block, Passage::lack(relay, at));
  }
}

void BlockLog::on_report(Client& client, std::string_view pool, const wire::Report& report,
                         Instant at) {
  if (report.blocks.size() == report.blocks.capacity()) count_unlisted(client, report, at);
  const Instant started = at - report.uptime_ds * 100ms;
  for (const auto& [block, ago_ms] : report.blocks) {
    Block* known = find(block);
    if (known == nullptr || started > known->given()) continue;
    const Instant held = at - ago_ms * 1ms;
    // A pool that had it before any relay is its miner, also if only neighbours offered it.
    if (!pool.empty() && held < known->given() && known->pool.empty()) known->pool = pool;
    if (!pool.empty() && known->pool == pool) {
      // On a detour a pool can only guess how long a report takes, so the least lead counts.
      known->submitted = std::max(known->submitted, held);
      known->began = std::min(known->submitted,
                              std::ranges::min(known->passages, {}, &Passage::offered).offered);
    } else if (note(client, *known, report.height) && held > known->counted_to &&
               known->given() >= client.local.settled) {
      waits_.push_back({block, held, client.prefix});
    }
  }
  client.height = std::max(client.height, report.height);
}

// A report is also full after a burst of blocks that all came in time.
void BlockLog::count_unlisted(Client& client, const wire::Report& report, Instant at) {
  const Instant held = at - report.blocks.front().ago_ms * 1ms;
  const auto is_late = [&](const Block& block) { return held - block.given() > kClientDeadline; };
  const Block* first = find(report.blocks.front().block);
  if (first == nullptr || !is_late(*first) || report.height <= client.height) return;
  for (Block& block : history_.blocks) {
    if (block.height <= client.height || block.height > report.height ||
        block.given() < std::max(client.known_since(), client.local.settled) || !is_late(block) ||
        held <= block.counted_to)
      continue;
    const uint32_t name = wire::short_name(block.hash);
    if (std::ranges::count(report.blocks, name, &wire::Report::Held::block) == 0 &&
        note(client, block, report.height))
      count(block, {name, held, client.prefix});
  }
}

void BlockLog::on_restart(const Client& gone, const Client& heir) {
  on_gone(gone);
  if (gone.incident == 0 && !gone.is_released() &&
      heir.local.started > heir.first - wire::kReportPeriod)
    return;
  for (Block& block : history_.blocks | std::views::reverse) {
    if (block.given() < gone.heard) break;
    if (block.given() < heir.local.started && Waiter(gone, heir.first).awaits(block) &&
        heir.first > block.counted_to)
      count(block, {wire::short_name(block.hash), heir.first, gone.prefix});
  }
}

void BlockLog::on_gone(const Client& client) {
  if (!is_overdue(client)) return;
  const Waiter waiter(client, client.heard);
  for (Block& block : history_.blocks) {
    if (waiter.awaits(block) && client.heard > block.counted_to)
      count(block, {wire::short_name(block.hash), client.heard, client.prefix});
  }
}

void BlockLog::count(Block& block, const Wait& wait) {
  const Duration waited = wait.until - block.given();
  (wait.client ? totals_.clients : totals_.relays).add(waited);
  if (!wait.client) return;
  if (block.delays.bins.empty()) block.base = block.began;
  block.delays.add(wait.until - block.base);
  if (waited <= kClientDeadline) return;
  ++block.late_clients;
  add_late(block.late, *wait.client, wait.until - block.base);
}

bool BlockLog::is_overdue(const Client& client) const {
  if (history_.blocks.empty() || client.height >= history_.blocks.back().height) return false;
  const auto due = std::ranges::find_if(
      history_.blocks.rbegin(), history_.blocks.rend(),
      [&](const Block& block) { return client.heard - kClientDeadline > block.given(); });
  return due != history_.blocks.rend() && client.uptime_ds != 0 && client.height < due->height &&
         client.known_since() <= due->given();
}

History BlockLog::history_with(Clients overdue) const {
  constexpr ptrdiff_t kNewest = 32;
  constexpr size_t kMostNamedOfNewest = 1024;
  History history = history_;
  const std::vector<Waiter> waiters = waiters_of(overdue);
  for (auto block = history.blocks.begin(); block != history.blocks.end(); ++block)
    add_waiters(*block, waiters,
                history.blocks.end() - block <= kNewest ? kMostNamedOfNewest : kMostLate);
  return history;
}

void BlockLog::sum_oldest() {
  const Block& block = history_.blocks.front();
  std::deque<Period>& hours = history_.hours;
  if (hours.empty() || block.began >= hours.back().from + 1h) hours.push_back({block.began});
  hours.back().add(block, kWorstOfHour);
  history_.summed_to = std::max(history_.summed_to, block.began);
  numbers_.erase(wire::short_name(block.hash));
  history_.blocks.pop_front();
}

void BlockLog::advance(Instant now, Clients overdue) {
  std::erase_if(waits_, [&](const Wait& wait) {
    if (now < wait.until + kNewsTime) return false;
    if (Block* block = find(wait.block)) count(*block, wait);
    return true;
  });
  const std::vector<Waiter> waiters = waiters_of(overdue);
  while (history_.blocks.size() > kRecent ||
         (!history_.blocks.empty() && history_.blocks.front().began < now - kHistory)) {
    add_waiters(history_.blocks.front(), waiters, kMostLate);
    sum_oldest();
  }
  while (!history_.hours.empty() && (history_.hours.front().from + 1h < now - kHistory ||
                                     history_.hours.size() > kHistory / 1h + 2)) {
    history_.hours.pop_front();
  }
}

void BlockLog::merge(const History& history, Instant made) {
  if (blocks_summed(history) > blocks_summed(history_)) {
    history_.hours = history.hours;
    history_.summed_to = history.summed_to;
    std::erase_if(history_.blocks, [&](const Block& block) {
      return block.began <= history.summed_to && numbers_.erase(wire::short_name(block.hash)) > 0;
    });
  }
  for (Block theirs : history.blocks) {
    theirs.counted_to = made;
    Block* own = find(wire::short_name(theirs.hash));
    if (own == nullptr && theirs.began > history_.summed_to) add(theirs);
    if (own == nullptr || own->hash != theirs.hash) continue;
    const bool settled = made - kReportsTime > theirs.base + theirs.delays.longest;
    // Who counted from a later start has not heard of the relay by which it entered.
    const bool saw_more = std::chrono::abs(theirs.base - own->base) > kNewsTime
                              ? theirs.base < own->base
                              : settled && theirs.delays.count() > own->delays.count();
    if (saw_more) {
      theirs.number = own->number;
      std::swap(*own, theirs);
    }
    for (const Passage& passage : theirs.passages) add_passage(*own, passage);
    if (own->pool.empty()) own->pool = theirs.pool;
    if (own->brought_by.value.empty()) own->brought_by = theirs.brought_by;
  }
}

std::map<std::string, Share> BlockLog::shares(const wire::Roster& roster, const PoolPercent& stated,
                                              Instant joined, Instant until) const {
  std::map<std::string, double> blocks;
  std::map<std::string, double> unknown;  // of those
  double seen = 0;
  bool any_claimed = false;
  for (const Block& block : history_.blocks) {
    if (block.began > until) continue;
    const Origin origin = block.origin();
    any_claimed |= origin.claimed;
    // What comes in bulk before any pool's block is the chain's past, given to a new network.
    const double mined = to_seconds(block.began - history_.blocks.front().began) /
                         std::max<double>(roster.chain.block_interval_s, 1);
    const bool is_before_pools = origin.pool.empty() && block.began < joined;
    if (!any_claimed && seen + 1 > mined + (is_before_pools ? 0 : wire::kForkWindow)) continue;
    ++seen;
    if (origin.pool.empty()) continue;
    ++blocks[origin.pool];
    unknown[origin.pool] += origin.claimed ? 0 : 1;
  }
  double all_percent = 0;
  for (const auto& [pool, percent] : stated) all_percent += percent;
  double total = seen;
  if (all_percent > 0) {
    total = std::max<double>(kRecent, seen);
    for (const auto& [pool, percent] : stated)
      blocks[pool] += percent / std::max(all_percent, 100.0) * (total - seen);
  } else if (seen == 0) {
    for (const wire::RosterPool& pool : roster.pools) total += ++blocks[pool.name];
    unknown = blocks;
  }
  const auto ppm = [&](double count) {
    return static_cast<uint32_t>(std::lround(1e6 * count / total));
  };
  double unclaimed = total;
  for (const auto& [pool, count] : blocks) unclaimed -= count - unknown[pool];
  std::map<std::string, Share> shares;
  for (const wire::RosterPool& pool : roster.pools)
    shares[pool.name] = {ppm(blocks[pool.name]), {ppm(unknown[pool.name])}, {ppm(unclaimed)}};
  return shares;
}

void BlockLog::check() const {
  assert(numbers_.size() == history_.blocks.size());
  for (const Block& block : history_.blocks) {
    assert(numbers_.at(wire::short_name(block.hash)) == block.number);
    assert(!block.passages.empty());
  }
}

}  // namespace tessera::overview
