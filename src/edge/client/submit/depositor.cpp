#include "client/submit/depositor.h"

namespace tessera::client {
namespace {

// A round trip by way of a few carriers is shorter.
constexpr Duration kStandstill = 700ms;
// Between two deposits with one carrier. It doubles so many times.
constexpr Duration kFirstGap = 1s;
constexpr uint32_t kDoublings = 3;
// Nothing can be asked for again.
constexpr double kLoss = 0.05;
// The first takes this long on an unmeasured uplink, and the next ones twice as long each.
constexpr Duration kFirstPush = 250ms;

}  // namespace

void Depositor::advance(std::span<const wire::Path> carriers, bool for_another, Instant now) {
  uint64_t acknowledged = 0;
  for (const auto& [path, account] : uploads_.find(block_->hash())->accounts)
    acknowledged += account.acknowledged;
  if (std::exchange(acknowledged_, acknowledged) != acknowledged || moved_ == kNever) moved_ = now;
  if (now < moved_ + kStandstill) return stop();

  for (const wire::Path& carrier : carriers) {
    if (std::ranges::count(accounts_, carrier, &Account::carrier) == 0)
      accounts_.push_back({carrier});
  }
  const auto next = std::ranges::min_element(accounts_, {}, &Account::due);
  if (next == accounts_.end() || now < next->due || uploads_.deposits(block_->hash())) return;
  const uint32_t bytes = block_->info().body_bytes;
  auto plan = std::make_shared<transfer::SendPlan>(block_);
  plan->add_protected(wire::Part::body, {{0, bytes}}, kLoss);
  const Duration time = kFirstPush * (1 << next->deposits % (2 * kDoublings));
  next->due = now + kFirstGap * (1 << std::min(next->deposits++, kDoublings));
  if (!for_another || uploads_.may_give(next->carrier, plan->datagrams(), now))
    uploads_.deposit(next->carrier, std::move(plan), bytes / to_seconds(time), now);
}

void Depositor::stop() {
  if (!accounts_.empty()) uploads_.stop_deposit(block_->hash());
}

}  // namespace tessera::client
