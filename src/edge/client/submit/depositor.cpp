#include "client/submit/depositor.h"

namespace tessera::client {
namespace {

// A round trip by way of a few carriers is shorter.
constexpr Duration kStandstill = 700ms;
// Twice what a deposit takes at 1 Mbit/s.
constexpr Duration kRestPerByte = 16us;
// Between two deposits with one carrier. It doubles so many times.
constexpr Duration kFirstGap = 1s;
constexpr uint32_t kDoublings = 3;
// The first takes this long on an unmeasured uplink, and the next ones twice as long each.
constexpr Duration kFirstPush = 250ms;

}  // namespace

void Depositor::advance(std::span<const wire::Path> carriers, Instant now) {
  uint64_t acknowledged = 0;
  for (const auto& [path, account] : uploads_.find(block_->hash())->accounts)
    acknowledged += account.acknowledged;
  if (std::exchange(acknowledged_, acknowledged) != acknowledged || moved_ == kNever) moved_ = now;
  if (now < moved_ + kStandstill) return stop();

  for (const wire::Path& carrier : carriers) {
    if (std::ranges::count(accounts_, carrier, &Account::carrier) == 0)
      accounts_.push_back({carrier});
  }
  // A deposit may overrun the uplink, and the relays must get their samples through afterwards.
  if (uploads_.deposits())
    rests_until_ = now + std::min(kStandstill, kRestPerByte * block_->info().body_bytes);
  const auto next = std::ranges::min_element(accounts_, {}, &Account::due);
  if (next == accounts_.end() || now < std::max(next->due, rests_until_)) return;
  next->due = now + kFirstGap * (1 << std::min(next->deposits++, kDoublings));
  deposit(next->carrier, now);
}

void Depositor::follow(const Depositor& parent, Instant now) {
  if (parent.last_.at == now && last_.at < now) deposit(parent.last_.carrier, now);
}

void Depositor::deposit(const wire::Path& carrier, Instant now) {
  const Duration time = kFirstPush * (1 << deposits_++ % (2 * kDoublings));
  last_ = {carrier, now};
  uploads_.deposit(carrier, block_, block_->info().body_bytes / to_seconds(time));
}

void Depositor::stop() {
  if (deposits_ > 0) uploads_.stop_deposit(block_->hash());
}

}  // namespace tessera::client
