#include "fastpath/shortage.h"

namespace tessera::fastpath {
namespace {

constexpr int kWasteOneIn = 20;
// Any host wakes a thread late now and then.
constexpr Duration kLeastWaste = 10ms;
// A shorter queue is over before the gate has heard.
constexpr Duration kLeastQueue = 50ms;

}  // namespace

void Shortage::on_served(uint32_t admitted, Duration idle, Duration queue, Instant now) {
  if (queue < kLeastQueue) return;
  // Shedding ends the waste, so that is remembered for as long as a block may take.
  made_up_at_ = std::min(std::max(made_up_at_, now) + idle * kWasteOneIn, now + kDeadline);
  if (made_up_at_ < now + kLeastWaste * kWasteOneIn) return;
  const auto& ends = state_.cohorts.ends;
  const size_t next = Cohorts::kSeniorParts + state_.cohorts.of(admitted);
  state_.shed_from = next < ends.size() ? ends[next].load() : UINT32_MAX;
  state_.shed_until = now + kShedFor;
}

}  // namespace tessera::fastpath
