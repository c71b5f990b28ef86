#include "client/risk.h"

#include <fmt/format.h>

#include "ledger/forks.h"

namespace tessera::client {
namespace {

using ledger::blocks_behind;
using ledger::Entry;
using ledger::HeaderTree;
using ledger::Height;

// The least is the worst.
auto rank_of(const Risk::Rival& rival) {
  return std::tuple(rival.fork_height, rival.behind, -int64_t{rival.length});
}

}  // namespace

std::string_view to_string(Risk::Hold hold) {
  constexpr std::array kNames{"none",        "dark_unknown",    "not_fresh",
                              "dark_mining", "unlisted_mining", "rival"};
  return kNames.at(static_cast<size_t>(hold));
}

std::string to_string(const Risk& risk) {
  const auto held = [&](std::string_view cause) {
    return fmt::format("deposits are held above height {}: {}", risk.safe_height, cause);
  };
  if (risk.rival) {
    return held(fmt::format("a rival branch of {} blocks is {} behind", risk.rival->length,
                            risk.rival->behind));
  }
  if (risk.hold == Risk::Hold::unlisted_mining)
    return held("more blocks than --hold-above-dark allows are of miners that no relay lists");
  if (risk.hold == Risk::Hold::dark_mining)
    return held("too much of the mining power is cut off from the relays, or lately was");
  if (risk.hold == Risk::Hold::not_fresh) return held("the client is not fresh");
  if (risk.hold == Risk::Hold::dark_unknown)
    return held("too few relays can show that the mining power has built on the next block");
  return "deposits are not held";
}

std::optional<Risk> RiskWatch::update(const Sight& sight, Instant now) {
  const bool is_fresh = sight.status == Status::fresh;
  const bool has_news = is_fresh && sight.dark && !sight.dark->forks.empty() &&
                        std::exchange(forks_of_, sight.dark->as_of) != sight.dark->as_of;
  if (has_news || sight.tip.hash != tip_ || sight.headers.size() != headers_) find_rival(sight);
  tip_ = sight.tip.hash;
  was_fresh_ |= is_fresh;
  has_heard_ |= is_fresh && sight.dark;

  const Height before = memory_.height;
  const bool may_rise = is_fresh && sight.dark && sight.user_has_tip;
  const Height safe = settle_safe(sight, may_rise ? vouched(sight) : nullptr);
  told_ = sight.user_has_tip && has_heard_ ? safe : std::min(told_, safe);
  // In a race the miners may be split until the next block.
  const bool is_race =
      safe + 1 == sight.tip.height && sight.headers.at_height(sight.tip.height, 1) != nullptr;
  const bool waits = safe < sight.tip.height && !is_race;
  if (!waits || safe > before) {
    waits_since_ = kNever;
    if (sight.dark && sight.dark->dark_percent) memory_.was_dark = 0;
  }
  if (waits && may_rise) waits_since_ = std::min(waits_since_, now);

  Risk risk{.safe_height = told_, .rival = rival_, .hold = hold_of(sight, now), .tip = tip_};
  if (sight.dark) risk.dark_mining_percent = sight.dark->dark_percent;
  has_begun_ |=
      sight.status && (sight.dark || !was_fresh_ || now - kUnknownPatience >= unknown_since_ ||
                       now - kStuckPatience >= stuck_since_);
  return has_begun_ ? std::optional(risk) : std::nullopt;
}

Risk::Hold RiskWatch::hold_of(const Sight& sight, Instant now) {
  using enum Risk::Hold;
  const bool is_fresh = sight.status == Status::fresh;
  unknown_since_ = is_fresh && !sight.dark ? std::min(unknown_since_, now) : kNever;
  stuck_since_ = !is_fresh || !sight.dark ? std::min(stuck_since_, now) : kNever;
  const int unlisted = sight.dark ? sight.dark->unlisted_percent.value_or(0) : 0;
  const int dark = sight.dark ? sight.dark->dark_percent.value_or(0) : 0;
  // Each is rounded up.
  if (dark > 0 && dark + std::max(unlisted - 1, 0) > limits_.dark_percent) memory_.was_dark = 1;
  if (rival_) return rival;
  if (unlisted > limits_.dark_percent && waits_since_ != kNever) return unlisted_mining;
  if (memory_.was_dark != 0) return dark_mining;
  if (!was_fresh_ || now - kStuckPatience >= stuck_since_)
    return is_fresh ? dark_unknown : not_fresh;
  return now - kUnknownPatience >= unknown_since_ || now - kBlockPatience >= waits_since_
             ? dark_unknown
             : none;
}

// The relays tell of no side branch that ends further from the tip.
void RiskWatch::find_rival(const Sight& sight) {
  const Entry& tip = sight.tip;
  headers_ = sight.headers.size();
  rival_.reset();
  const Memory former = memory_;
  memory_ = {former.safe, former.height, former.was_dark};
  const auto weigh = [&](const ledger::Hash& end, const ledger::Work& work, Height fork,
                         uint32_t length) {
    const Risk::Rival rival{fork, length, blocks_behind(work, tip)};
    if (rival.behind > limits_.rival_within || (rival_ && rank_of(*rival_) <= rank_of(rival)))
      return;
    rival_ = rival;
    memory_ = {former.safe, former.height, former.was_dark, end, work, fork, length};
  };
  // Nor can its headers tell of it while the client lacks the chain that it had.
  if (former.rival_length > 0 &&
      (sight.headers.find(former.rival_end) == nullptr || tip.height < former.rival_fork + 2))
    weigh(former.rival_end, former.rival_work, former.rival_fork, former.rival_length);
  const auto weigh_header = [&](const Entry& end, Height fork) {
    weigh(end.hash, end.work, fork, end.height - fork);
  };
  ledger::for_each_rival(sight.headers, tip, wire::kForkWindow, weigh_header);
  if (!sight.dark || sight.status != Status::fresh) return;
  for (const wire::Fork& fork : sight.dark->forks) {
    const Entry* level = HeaderTree::ancestor(&tip, std::min(fork.level, tip.height));
    if (level != nullptr && !(rival_ && rival_->fork_height <= fork.height &&
                              rival_->behind <= blocks_behind(level->work, tip)))
      weigh({}, level->work, fork.height, fork.level - fork.height);
  }
}

const Entry* RiskWatch::vouched_by(const wire::Finding& finding, const Sight& sight) const {
  const Entry* its_tip = sight.headers.find(finding.count.tip);
  const std::optional<uint32_t> depth = finding.count.depth_within(limits_.dark_percent);
  if (its_tip == nullptr || !depth || *depth > its_tip->height) return nullptr;
  Height height =
      std::min(its_tip->height - *depth, HeaderTree::fork_point(its_tip, &sight.tip)->height);
  for (const wire::Fork& fork : finding.forks) {
    if (uint64_t{fork.level} + limits_.rival_within >= sight.tip.height)
      height = std::min(height, fork.height);
  }
  return HeaderTree::ancestor(&sight.tip, height);
}

const Entry* RiskWatch::vouched(const Sight& sight) const {
  wire::List<const Entry*, 3> each;
  for (const wire::Finding& finding : sight.dark.value().findings) {
    if (const Entry* entry = vouched_by(finding, sight)) each.push_back(entry);
  }
  std::ranges::sort(each, std::greater(), &Entry::height);
  return each.size() >= sight.dark->quorum ? each.at(sight.dark->quorum - 1) : nullptr;
}

Height RiskWatch::settle_safe(const Sight& sight, const Entry* vouched) {
  const auto on_best_chain = [&](const Entry* entry) {
    const Entry* shared = HeaderTree::fork_point(entry, &sight.tip);
    // A remembered rival may fork below the root, and then no known block is safe.
    return rival_ && rival_->fork_height < shared->height
               ? HeaderTree::ancestor(shared, rival_->fork_height)
               : shared;
  };
  const Entry* stored = sight.headers.find(memory_.safe);
  const Entry* safe = stored != nullptr ? on_best_chain(stored) : nullptr;
  // After a restart, the tip may be lower than it was.
  if (safe == &sight.tip) return safe->height;
  if (vouched != nullptr) vouched = on_best_chain(vouched);
  if (vouched != nullptr && (safe == nullptr || vouched->height > safe->height)) safe = vouched;
  if (safe == nullptr) {
    const Height known = memory_.height < sight.headers.root()->height ? memory_.height : 0;
    return rival_ ? std::min(known, rival_->fork_height) : known;
  }
  memory_.safe = safe->hash;
  return memory_.height = safe->height;
}

}  // namespace tessera::client
