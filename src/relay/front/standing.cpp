#include "front/standing.h"

namespace tessera::front {

void Standing::on_tip(const ledger::Hash& tip, Instant now) {
  const bool is_new = std::exchange(tip_, tip).value_or(tip) != tip;
  if (!is_new || context_.fast.sends_away != fastpath::State::SendsAway::to_other_relays) return;
  // Those who cannot say more have kLeavingTime to say that they lack it.
  if (!std::exchange(block_passed_, true) && left_.by_reason.front() > 0) polled_at_ = now;
}

void Standing::watch_clients(Instant now) {
  const fastpath::State& fast = context_.fast;
  const uint64_t polls = fast.events[fastpath::Event::polls];
  const bool was_polled = std::exchange(polls_, polls) != polls;
  if (fast.sends_away != fastpath::State::SendsAway::to_other_relays || !fed(now)) {
    block_passed_ &= lease_.relay_drains;
    // Until its clients have been asked, or while they cannot be, nothing is known of them.
    if (lease_.relay_drains) {
      polled_at_ = now + fastpath::Holdouts::kSettling;
    } else if (was_polled) {
      polled_at_ = now;
    }
  }
  if (!draining()) left_ = {};
  if (!draining() || now < counted_at_ + feed::kVitalsPeriod) return;
  counted_at_ = now;
  left_ = fast.holdouts.count(block_passed_, now);
}

void Standing::advance(bool busy, Instant now) {
  fastpath::State& fast = context_.fast;
  drains_since_ = draining() ? std::min(drains_since_, now) : kNever;
  watch_clients(now);
  // A crowd could keep it busy for ever.
  const Duration quiet = busy ? kLeavingTime + fastpath::kDeadline : kLeavingTime;
  drained_ = draining() && left_.networks.empty() &&
             now >= std::max({polled_at_, fast.stalled_at.load(), drains_since_}) + quiet;

  // After a restart of this process, what the last one decided stands until there is a lease.
  if (lease_.until == kLongAgo) return;
  const bool sends_away = draining() && now >= drains_since_ + kRoutersTime;
  const bool only_front = context_.beside_slow_path && !lease_.other_fronts;
  using enum fastpath::State::SendsAway;
  fast.sends_away = sends_away && lease_.relay_drains   ? to_other_relays
                    : sends_away && lease_.other_fronts ? to_other_fronts
                                                        : nobody;
  fast.answers_until = only_front ? kNever : lease_.until;
  fast.up_to_date_at = only_front ? kNever : lease_.until - feed::kLeaseLife;
  fast.peers_heard = lease_.peers_heard;
}

}  // namespace tessera::front
