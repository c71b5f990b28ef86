#include "front/standing.h"

namespace tessera::front {

void Standing::advance(bool busy, Instant now) {
  fastpath::State& fast = context_.fast;
  drains_since_ = draining() ? std::min(drains_since_, now) : kNever;
  const uint64_t polls = fast.events[fastpath::Event::polls];
  if (std::exchange(polls_, polls) != polls) polled_at_ = now;
  // A crowd could keep it busy for ever.
  const Duration quiet = busy ? kLeavingTime + fastpath::kDeadline : kLeavingTime;
  drained_ = draining() && now >= std::max(polled_at_, drains_since_) + quiet;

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
