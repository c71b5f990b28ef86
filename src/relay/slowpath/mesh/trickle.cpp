#include "slowpath/mesh/trickle.h"

#include "wire/nonce_tree.h"

namespace tessera::slowpath {
namespace {

// Three in a row are lost. At 3% loss, that happens among 16 heartbeats once in 2,000 times.
constexpr Duration kBreak = kBeatPeriod * 7 / 2;
// A first break that is longer may as well be a death, after which clients have 6 s to be fresh.
constexpr Duration kFirstBreak = 4s;
// So long do 80 take, of which a port that loses 95% lets some out.
constexpr Duration kFaintFor = 12s;
// What P8's 6 s leave beside the life of a relay's word.
constexpr Duration kLongestIgnorance = 6s - wire::kWordLife;

}  // namespace

void Trickle::on_heartbeat(const wire::Holdings& holdings, bool echoes, Instant arrived) {
  if (!arrivals_.empty() && arrived > arrivals_.back() + kBreak)
    breaks_recur_ = arrived < std::exchange(break_ended_, arrived) + 2 * kFaintFor;
  deaf_ = !echoes;
  on_announcement(holdings, arrived);
  holdings_ = holdings;
  arrivals_.push_back(arrived);
}

// A relay announces a block only after its heartbeats have named it, so this lowers nothing.
void Trickle::on_announcement(const wire::Holdings& holdings, Instant arrived) {
  if (holdings.work > holdings_.work) {
    holdings_ = holdings;
    seen_without_ = last_word_;
  }
  last_word_ = arrived;
}

bool Trickle::resyncs(Instant now) const { return now < inquired_ + kBreak; }

bool Trickle::is_faint(Instant now) const {
  if (arrivals_.empty()) return false;
  const bool broken_off = now > arrivals_.back() + kBreak;
  return ((deaf_ || broken_off) && now < last_word_ + kFirstBreak) || came_back(now);
}

bool Trickle::is_dead(Instant now) const { return now >= last_word_ + kFaintFor; }

bool Trickle::came_back(Instant now) const {
  return (break_ended_ > arrivals_.front() && !is_dead(now)) ||
         (breaks_recur_ && now < break_ended_ + kFaintFor);
}

bool Trickle::may_hide_a_block(Instant now) const {
  return !arrivals_.empty() && now > arrivals_.back() + kLongestIgnorance && came_back(now);
}

bool Trickle::is_path(Instant now) const {
  return !arrivals_.empty() && now < arrivals_.front() + 2 * std::ssize(arrivals_) * kBeatPeriod;
}

}  // namespace tessera::slowpath
