#include "client/risk.h"

#include <fmt/format.h>

#include "ledger/forks.h"

namespace tessera::client {
namespace {

using ledger::blocks_behind;
using ledger::Entry;
using ledger::HeaderTree;
using ledger::Height;
using wire::kUnheardFor;

// Beyond these, a new tip takes the place of the last one.
constexpr size_t kMostWaitingTips = 256;

// The least is the worst.
auto rank_of(const Risk::Rival& rival) {
  return std::tuple(rival.fork_height, rival.behind, -int64_t{rival.length});
}

}  // namespace

std::string_view to_string(Risk::Hold hold) {
  constexpr std::array kNames{"none", "dark_unknown", "not_fresh", "dark_mining", "rival"};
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
  if (risk.hold == Risk::Hold::dark_mining)
    return held("too much of the mining power is cut off from the relays, or lately was");
  if (risk.hold == Risk::Hold::not_fresh) return held("the client is not fresh");
  if (risk.hold == Risk::Hold::dark_unknown)
    return held("the relays cannot show that the mining power is in touch");
  return "deposits are not held";
}

std::optional<Risk> RiskWatch::update(const Sight& sight, Instant now) {
  const bool is_fresh = sight.status == Status::fresh;
  const bool has_news = is_fresh && sight.dark && !sight.dark->forks.empty() &&
                        std::exchange(forks_of_, sight.dark->as_of) != sight.dark->as_of;
  if (has_news || sight.tip.hash != tip_ || sight.headers.size() != headers_) find_rival(sight);
  note_tip(sight, now);
  if (!is_fresh) caught_up_at_ = now + kCatchingUp;
  if (sight.dark) note_dark(*sight.dark, now);
  if (sight.dark && is_fresh) take_vouched(sight, *sight.dark, now);
  const bool lacks_word = !sight.dark || (!waiting_.empty() && waiting_.front().safe_at == kNever &&
                                          now >= waiting_.front().came + kUnheardFor.back());
  unknown_since_ = is_fresh && lacks_word ? std::min(unknown_since_, now) : kNever;
  const bool is_catching_up = now < caught_up_at_;
  stuck_since_ = is_catching_up || lacks_word ? std::min(stuck_since_, now) : kNever;
  was_fresh_ |= is_fresh;

  const bool may_rise = sight.dark && sight.user_has_tip && !is_catching_up && now >= held_until_;
  const Height safe = settle_safe(sight, may_rise);
  told_ = sight.user_has_tip ? safe : std::min(told_, safe);
  Risk risk{.safe_height = told_, .rival = rival_};
  if (sight.dark) risk.dark_mining_percent = sight.dark->percent();
  if (now - kUnknownPatience >= unknown_since_) risk.hold = Risk::Hold::dark_unknown;
  if (now - kStuckPatience >= stuck_since_ || !was_fresh_)
    risk.hold = is_catching_up ? Risk::Hold::not_fresh : Risk::Hold::dark_unknown;
  has_begun_ |= sight.status && (sight.dark || risk.hold != Risk::Hold::none);
  if (memory_.was_dark != 0) risk.hold = Risk::Hold::dark_mining;
  if (rival_) risk.hold = Risk::Hold::rival;
  return has_begun_ ? std::optional(risk) : std::nullopt;
}

void RiskWatch::note_tip(const Sight& sight, Instant now) {
  if (std::exchange(tip_, sight.tip.hash) == sight.tip.hash) return;
  if (waiting_.size() == kMostWaitingTips) waiting_.pop_back();
  waiting_.push_back({tip_, now});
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

void RiskWatch::note_dark(const DarkMining& dark, Instant now) {
  for (size_t age = 1; age < kUnheardFor.size(); ++age) {
    if (dark.unheard[age] > limits_.dark_percent)
      calm_from_ = std::max(calm_from_, now + kUnheardFor[age] / 2);
  }
  // It may have ended just before this run began.
  const bool may_be_dark = !std::exchange(has_heard_, true) && memory_.was_dark != 0;
  if (may_be_dark || dark.percent() > limits_.dark_percent) {
    memory_.was_dark = 1;
    held_until_ = now + kUnheardFor.back() / 2;
  }
  if (now >= held_until_) memory_.was_dark = 0;
}

// The last figure does not vouch: a relay that has just started gives the pools time for that.
void RiskWatch::take_vouched(const Sight& sight, const DarkMining& dark, Instant now) {
  if (dark.disputed_level > 0 && dark.disputed_level + limits_.rival_within >= sight.tip.height)
    return;
  size_t age = 0;
  while (age + 1 < kUnheardFor.size() && dark.unheard[age] > limits_.dark_percent) ++age;
  for (Tip& tip : waiting_) {
    if (age + 1 == kUnheardFor.size() || tip.came > dark.as_of - kUnheardFor[age]) break;
    tip.safe_at = std::min(tip.safe_at, calm_from_);
  }
  for (; !waiting_.empty() && waiting_.front().safe_at <= now; waiting_.pop_front()) {
    if (sight.headers.find(waiting_.front().hash) != nullptr) vouched_ = waiting_.front().hash;
  }
}

Height RiskWatch::settle_safe(const Sight& sight, bool may_rise) {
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
  const Entry* vouched = may_rise && vouched_ ? sight.headers.find(*vouched_) : nullptr;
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
