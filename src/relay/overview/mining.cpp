#include "overview/mining.h"

#include <cmath>
#include <ranges>

namespace tessera::overview {
namespace {

using ledger::Entry;
using ledger::HeaderTree;
using ledger::Height;
using wire::Count;

// The window moves by so much at a time, so that it cannot jump over a cut.
constexpr Height kStride = Mining::kWindow / 20;
constexpr int kStridesPerReview = 8;
// A month. It bounds what a peer can make a new relay go through.
constexpr Height kLongestStand = 30 * Mining::kWindow;
// With so much not heard since the relay began to listen, it does not know what is dark.
constexpr double kLargePools = 0.05;

// It keys the checksum, so a record of an unknown layout reads as a damaged one.
constexpr wire::Secret kLayout{3, 0};

uint8_t percent_of(double share) {
  return static_cast<uint8_t>(std::clamp(std::ceil(100 * share - 1e-6), 0.0, 100.0));
}

bool blocks_are_free(const ledger::ChainParams& chain) {
  return chain.retarget_interval == 0 && chain.difficulty == ledger::Difficulty::bitcoin &&
         chain.pow_limit_bits == ledger::ChainParams::regtest().pow_limit_bits;
}

// Up to which that block's branch is the chain. -1 for an unknown one.
int64_t shared_height(const ledger::Hash& block, const Chain& chain) {
  const Entry* entry = chain.tree.find(block);
  return entry != nullptr ? int64_t{HeaderTree::fork_point(entry, &chain.tip)->height} : -1;
}

// The highest block that at most `limit` percent are against, and what is against it.
std::pair<int64_t, uint8_t> highest_within(const std::map<int64_t, double>& shares, double against,
                                           uint8_t limit, Height tip) {
  if (percent_of(against) > limit) return {-1, Count::kUnknown};
  for (const auto& [height, share] : shares) {
    if (height >= tip) break;
    if (percent_of(against + share) > limit) return {height, percent_of(against)};
    against += share;
  }
  return {tip, percent_of(against)};
}

}  // namespace

const Entry* Chain::at(Height height) const {
  if (height >= tree.root()->height) return HeaderTree::ancestor(&tip, height);
  return older != nullptr ? older->at_height(height, 0) : nullptr;
}

void Mining::set_roster(const wire::Roster& roster) {
  std::map<wire::PoolMark, Pool> listed;
  for (const wire::RosterPool& pool : roster.pools)
    listed[wire::mark_of(pool.name)] = {pool.name, pool.keys.current};
  set_pools(std::move(listed));
}

// A pool that keeps its name or its key keeps all else.
void Mining::set_pools(std::map<wire::PoolMark, Pool> pools) {
  std::map<wire::PublicKey, wire::PoolMark> by_key;
  for (const auto& [mark, pool] : pools) by_key[pool.key] = mark;
  for (auto& [mark, former] : std::exchange(pools_, std::move(pools))) {
    if (pools_.contains(mark)) {
      pools_.at(mark).sites.merge(former.sites);
    } else if (const auto heir = by_key.find(former.key); heir != by_key.end()) {
      pools_.at(heir->second).sites.merge(former.sites);
      owners_.rename(mark, heir->second);
    } else {
      owners_.forget_sites_of(mark);
    }
  }
  weighed_.reset();
}

void Mining::set_stated(const PoolPercent& stated) {
  stated_.clear();
  for (const auto& [pool, percent] : stated) stated_[wire::mark_of(pool)] = percent / 100;
  weighed_.reset();
}

bool Mining::has_taken(wire::PoolMark pool, const wire::SignedLife& life) const {
  const auto found = pools_.find(pool);
  if (found == pools_.end()) return false;
  const auto site = found->second.sites.find(wire::peek<wire::Life>(life).value().site);
  return site != found->second.sites.end() && site->second.last == life;
}

bool Mining::is_dark(Instant level_at, Instant now) const {
  return std::max(level_at, watch_.since) <= now - wire::kDarkAfter;
}

void Mining::on_life(wire::PoolMark pool, const wire::SignedLife& life, const Chain& chain,
                     Instant now) {
  const auto [block, mark, is_claim] = wire::peek<wire::Life>(life).value();
  const auto found = pools_.find(pool);
  if (found == pools_.end() || mark == 0) return;
  auto& sites = found->second.sites;
  const bool is_new = !sites.contains(mark);
  // An old sign must not bring back a site that has closed.
  if (is_new && (sites.size() == kMostSites || shared_height(block, chain) + 1 < bottom())) return;
  Site& site = sites[mark];
  site.last = life;
  if (is_new) {
    site.level_at = now;
    weighed_.reset();
    ++changes_;
  }
  const Entry* entry = chain.tree.find(block);
  if (entry == nullptr) return;
  const auto later =
      std::ranges::find_if(tips_, [&](auto& tip) { return tip.first > entry->work; });
  const Instant level_at = later != tips_.end() ? later->second : now;
  if (is_dark(site.level_at, now) && !is_dark(level_at, now)) site.counts_from = now + kReturn;
  site.level_at = std::max(site.level_at, level_at);
  if (now < site.counts_from || shared_height(block, chain) <= shared_height(site.block, chain))
    return;
  site.block = block;
  site.signature = wire::signature_of(life);
  ++changes_;
}

// Rules 2, 3 and 6.
void Mining::weigh(const Chain& chain) {
  const std::pair version(chain.at(top()) != nullptr ? chain.at(top())->hash : ledger::Hash{},
                          owners_.changes());
  if (std::exchange(weighed_, version) == version) return;
  const bool is_strict = !blocks_are_free(chain.tree.params()) || !stated_.empty() ||
                         (watch_.lacks_claims && !had_record_);
  std::map<wire::PoolMark, std::map<wire::SiteMark, double>> mined;
  double blocks = 0;
  double unclaimed = 0;
  for (Height height = bottom(); height <= top(); ++height) {
    const Entry* entry = chain.at(height);
    const Claim* claim = entry != nullptr ? owners_.find(entry->hash) : nullptr;
    if (claim == nullptr || !claim->counts() || claim->height == 0) {
      unclaimed += is_strict || blocks > 0 ? 1 : 0;
    } else if (pools_.contains(claim->pool)) {
      ++mined[claim->pool][claim->site];
      ++blocks;
    }
  }
  if (!is_strict && blocks < 2) unclaimed = 0;
  blocks += unclaimed;
  if (blocks == 0 && !is_strict) {
    for (const auto& [mark, pool] : pools_) {
      if (!pool.sites.empty()) blocks += ++mined[mark][0];
    }
  }

  double unstated = 1;
  for (const auto& [pool, share] : stated_) {
    if (!pools_.contains(pool)) continue;
    mined.try_emplace(pool);
    unstated -= share;
  }
  parts_.clear();
  double listed = 0;
  for (const auto& [pool, by_site] : mined) {
    double own = 0;
    for (const double count : std::views::values(by_site)) own += count;
    // A young chain's few blocks say less than the operator has.
    const double share =
        stated_.contains(pool)
            ? std::max(stated_.at(pool), own / kWindow)
            : std::min(own / blocks,
                       (own + std::max(unstated, 0.0) * (kWindow - blocks)) / kWindow);
    const double per_block = stated_.contains(pool) ? 1.0 / kWindow : share / own;
    Part rest{pool, 0, share};
    for (const auto& [site, count] : by_site) {
      if (site == 0) continue;
      parts_.push_back({pool, site, count * per_block});
      rest.share -= count * per_block;
    }
    if (rest.share > 1e-9) parts_.push_back(rest);
    listed += share;
  }
  const double most = blocks > 0 ? unclaimed / blocks : is_strict ? 1 : 0;
  unlisted_ = std::clamp(1 - listed, 0.0, most);
}

Mining::Standing Mining::standing_of(const Part& part, const Chain& chain) const {
  const auto& sites = pools_.at(part.pool).sites;
  if (part.site != 0 ? !sites.contains(part.site) : sites.empty()) return {};
  Standing least{chain.tip.height, kNever};
  for (const auto& [mark, site] : sites) {
    if (part.site != 0 && mark != part.site) continue;
    least = {std::min(least.height, shared_height(site.block, chain)),
             std::min(least.level_at, site.level_at)};
  }
  return least;
}

Mining::Shares Mining::shares_by_height(const Chain& chain) const {
  Shares shares;
  for (const Part& part : parts_) shares[standing_of(part, chain).height] += part.share;
  return shares;
}

// Rule 4.
void Mining::move_window(const Chain& chain, Instant now) {
  top_ = std::min(top_.value_or(chain.tip.height), chain.tip.height);
  weigh(chain);
  if (!is_watching() || watch_.lacks_claims) return;
  for (int i = 0; i < kStridesPerReview && top() < chain.tip.height; ++i) {
    const int64_t highest =
        highest_within(shares_by_height(chain), 0, wire::kUsualLimitPercent, chain.tip.height)
            .first;
    if (highest <= top()) return;
    top_ = std::min(static_cast<Height>(highest), top() + kStride);
    owners_.forget_below(bottom());
    for (Pool& pool : std::views::values(pools_)) {
      std::erase_if(pool.sites, [&](const auto& each) {
        return is_dark(each.second.level_at, now) && bottom() > 1 &&
               shared_height(each.second.block, chain) < bottom();
      });
    }
    weigh(chain);
  }
}

void Mining::count_dark(const Chain& chain, Instant now) {
  std::map<wire::PoolMark, double> by_pool;
  double dark = 0;
  double awaited = 0;
  for (const Part& part : parts_) {
    const Instant level_at = standing_of(part, chain).level_at;
    if (is_dark(level_at, now)) {
      by_pool[part.pool] += part.share;
      dark += part.share;
    } else if (level_at <= now - wire::kDarkAfter) {
      awaited += part.share;
    }
  }
  dark_pools_.clear();
  for (const wire::PoolMark pool : std::views::keys(by_pool))
    dark_pools_.push_back(pools_.at(pool).name);
  std::ranges::stable_sort(dark_pools_, std::greater(), [&](const std::string& name) {
    return by_pool.at(wire::mark_of(name));
  });
  const bool knows = is_watching() && (had_record_ || !watch_.lacks_claims);
  count_.dark = knows && awaited < kLargePools ? percent_of(dark) : Count::kUnknown;
  count_.unlisted = knows ? percent_of(unlisted_) : Count::kUnknown;
}

void Mining::review(const Chain& chain, const Watch& watch, Instant now) {
  if (std::exchange(watch_, watch).lacks_claims != watch.lacks_claims) weighed_.reset();
  if (tips_.empty() || chain.tip.work != tips_.back().first)
    tips_.emplace_back(chain.tip.work, now);
  while (tips_.size() > 1 && tips_[1].second < now - wire::kDarkAfter) tips_.pop_front();
  // A relay that is catching up has no tip at which to begin.
  if (!is_watching() && !top_) return;
  move_window(chain, now);
  count_dark(chain, now);
  count_.tip = chain.tip.hash;
  const Shares shares = shares_by_height(chain);
  count_.steps.clear();
  if (watch_.lacks_claims && !had_record_) return;
  for (const uint8_t limit : Count::kLimits) {
    const auto [height, against] = highest_within(shares, unlisted_, limit, chain.tip.height);
    if (height < 0 || chain.tip.height - height > UINT16_MAX) break;
    const Count::Step step{static_cast<uint16_t>(chain.tip.height - height), against};
    if (count_.steps.empty() || count_.steps.back() != step) count_.steps.push_back(step);
  }
}

std::vector<wire::Lives::Passed> Mining::signs_of_siblings() const {
  std::vector<wire::Lives::Passed> signs;
  for (const auto& [mark, pool] : pools_) {
    if (pool.sites.size() < 2) continue;
    for (const auto& [site_mark, site] : pool.sites)
      signs.push_back({mark, wire::with_signature({site.block, site_mark}, site.signature)});
  }
  return signs;
}

void Mining::on_peers_top(Height top, const Chain& chain) {
  const Height lowest = chain.tip.height - std::min(chain.tip.height, kLongestStand);
  if (!had_record_) top_ = std::min(top_.value_or(chain.tip.height), std::max(top, lowest));
}

void Mining::set_forks(const wire::Forks& forks) {
  if (std::exchange(forks_, forks) != forks) ++changes_;
}

Bytes Mining::record() const {
  if (!top_) return {};
  Bytes bytes;
  append_plain(bytes, *top_);
  append_compact_size(bytes, forks_.size());
  for (const wire::Fork& fork : forks_) append_plain(bytes, fork);
  append_compact_size(bytes, pools_.size());
  for (const auto& [mark, pool] : pools_) {
    append_plain(bytes, mark);
    append_plain(bytes, pool.key);
    append_compact_size(bytes, pool.sites.size());
    for (const auto& [site_mark, site] : pool.sites) {
      append_plain(bytes, site_mark);
      append_plain(bytes, site.block);
      append_plain(bytes, site.signature);
    }
  }
  for (const Claim& claim : owners_.all())
    std::apply([&](const auto&... field) { (append_plain(bytes, field), ...); },
               Claim::fields(claim));
  append_plain(bytes, wire::siphash(kLayout, bytes));
  return bytes;
}

bool Mining::restore(ByteView record) {
  if (record.size() < sizeof(uint64_t)) return false;
  const ByteView content = record.first(record.size() - sizeof(uint64_t));
  if (Reader(record.subspan(content.size())).get<uint64_t>() != wire::siphash(kLayout, content))
    return false;
  Reader in(content);
  top_ = in.get<Height>();
  wire::decode(in, forks_);
  earlier_forks_.assign(forks_.begin(), forks_.end());
  std::map<wire::PoolMark, Pool> listed = std::exchange(pools_, {});
  for (uint64_t pools = in.compact_size(); pools > 0 && in.ok(); --pools) {
    Pool& pool = pools_[in.get<wire::PoolMark>()];
    pool.key = in.get<wire::PublicKey>();
    for (uint64_t sites = in.compact_size(); sites > 0 && in.ok(); --sites) {
      Site& site = pool.sites[in.get<wire::SiteMark>()];
      site.block = in.get<ledger::Hash>();
      site.signature = in.get<wire::Signature>();
    }
  }
  while (!in.rest().empty() && in.ok()) {
    Claim claim;
    wire::decode(in, claim);
    owners_.take(claim);
  }
  set_pools(std::move(listed));
  return had_record_ = true;
}

}  // namespace tessera::overview
