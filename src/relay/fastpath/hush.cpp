#include "fastpath/hush.h"

#include "fastpath/seniority.h"
#include "transfer/packer.h"

namespace tessera::fastpath {
namespace {

constexpr int kOneIn = 10;
// The port is being held once requests have waited for this long without a pause.
constexpr Duration kHolding = 100ms;
// The elders' first requests follow the pushes by a round trip.
constexpr Duration kFirstWait = 200ms;
// A longer gap between requests is a pause.
constexpr Duration kLongestGap = 50ms;

}  // namespace

Instant Hush::start_of(const Job& next, uint32_t place, uint64_t published_bytes, Instant now) {
  if (now > held_at_ + kLongestGap) held_since_ = now;
  const bool new_block = std::exchange(published_bytes_, published_bytes) != published_bytes;
  if (new_block && now >= held_since_ + kHolding && !state_.strict_order) {
    first_quieted_ = holder_;
    began_ = now;
    ends_ = now + kFirstWait;
  }
  if (const uint32_t standing = standing_of(next); standing != 0 || place == Seniority::kPlaces) {
    holder_ = standing != 0 ? standing : State::kJunior;
    held_at_ = now;
  }
  return now < ends_ && place >= first_quieted_ ? spent_to_ : kLongAgo;
}

void Hush::note_service(const Job& job, uint32_t place, Instant now) {
  if (now >= ends_) return;
  const bool pool = job.session.credential.admitted == 0;
  if (place >= first_quieted_) {
    spent_to_ = std::max(spent_to_, now) +
                kOneIn * port_.time_for(size_t{job.datagrams} * transfer::kWireBytesPerDatagram);
  } else if (!pool && standing_of(job) < first_quieted_) {
    ends_ = std::clamp(now + kLongestGap, ends_, began_ + kLongest);
  }
}

}  // namespace tessera::fastpath
