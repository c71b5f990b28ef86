#include "transfer/serve/port.h"

#include <cmath>
#include <utility>

#include "transfer/coding/packer.h"

namespace tessera::transfer {
namespace {

// The rate settles where this much is lost. A port that drops a little is full, and one that drops
// nothing may be half idle. Home lines lose half a percent.
constexpr double kTarget = 0.02;
// Of the error, in each period. Reports are two or three periods late, so more would overshoot.
constexpr double kGain = 0.2;
constexpr double kBusyShare = 0.25;
// Of each period into the next. Losses come in runs, so it takes a second to know a few percent.
constexpr double kMemory = 0.8;
// A smaller cut shows no clear change in the loss.
constexpr double kTrialDepth = 1.9;
// At the floor, this must do. The loss before a cut is half forgotten in 14 s.
constexpr double kLeastTrialDepth = 1.2;
constexpr double kTrialMemory = 0.99;
// The paths' own loss varies by about this from one second to the next.
constexpr double kPathsMargin = 1.1;
// Reports of an overflow go on for a while after a cut has ended it, so only a heavy loss of data
// cuts deeper than this in a period.
constexpr double kSteepestCut = 0.95;
constexpr double kHeavyLoss = 0.5;
// Times the square of the clean periods: 5% in 1.6 s, double in 4 s, 64 times in 7 s. Beyond the
// rate at which a loss last ended, it takes five times as long.
constexpr double kGrowth = 0.0003;
constexpr double kCautiousGrowth = kGrowth / 125;
// Of what a period's loss is under the target, so 4% a second at most. The burst that comes with
// each block ends the clean periods, and would otherwise ratchet the rate down.
constexpr double kRegain = 2 * kGain;
// Double in six minutes.
constexpr double kIdleGrowth = 1.0004;
// Eight relays' upkeep is 2% of 25 Mbit/s. After a deep cut it may be more than the whole rate, and
// would leave no turn for data.
constexpr double kUpkeepPart = 0.125;
// Blocks that come closer keep the port busy, so that it grows by rule 5.
constexpr Duration kFirstLapse = 5s;
// A cut this long after the last lapse has another cause.
constexpr Duration kLongestLapse = 10min;

}  // namespace

// It only lengthens what is charged already: an idle port has nothing to hold back.
void Port::on_upkeep(size_t wire_bytes) {
  upkeep_bytes_ += wire_bytes;
  if (time_for(upkeep_bytes_) <= kPeriod * kUpkeepPart) charge(wire_bytes, kLongAgo);
}

Instant Port::review(Instant now, double small_loss) {
  if (now < review_at_) return review_at_;
  review_at_ = now + kPeriod;
  upkeep_bytes_ = 0;
  // A report comes a round trip after the loss, so it may be of the period before.
  const uint32_t sent_now = sent_.exchange(0);
  const uint32_t sent = std::max(sent_now, std::exchange(sent_before_, sent_now));
  const uint32_t lost = lost_.exchange(0);
  const Duration busy = time_for(size_t{sent} * kWireBytesPerDatagram);
  const size_t all_bytes =
      size_t{sent_now} * kWireBytesPerDatagram + std::exchange(other_bytes_, 0);
  const double load = to_seconds(time_for(all_bytes)) / to_seconds(kPeriod);
  load_ = std::max(load, load_ * kMemory);
  if (load * rate() > ceiling_ / kDeepestCut) used_at_ = now;
  if (sent_now * kWireBytesPerDatagram > to_seconds(kPeriod) * ceiling_ / kDeepestCut)
    served_at_ = now;
  if (load > kBusyShare) busy_at_ = now;
  if (lapses_to_ > 0 && now >= busy_at_ + lapses_after_) lapse(now);
  peak_ = std::max(peak_, rate());
  if (sent == 0 || busy < kPeriod * kBusyShare) {
    set_rate(std::min(rate() * kIdleGrowth, ceiling_));
    return review_at_;
  }
  judge(static_cast<double>(lost) / sent, small_loss, now);
  return review_at_;
}

void Port::cut(double factor) {
  knee_ = rate() / std::max(factor / 2, 2.0);
  set_rate(peak_ = std::clamp(rate() / factor, ceiling_ / kDeepestCut, ceiling_));
  lost_ = 0;
  loss_ = loss_before_ = paths_loss_ = 0;
  before_cuts_ = {};
  clean_periods_ = 0;
}

void Port::cut_for_now(double factor, Instant now) {
  if (lapses_to_ == 0)
    lapses_after_ =
        now > lapsed_ + kLongestLapse ? kFirstLapse : std::min(2 * lapses_after_, kLongestLapse);
  lapses_to_ = std::max({lapses_to_, peak_, rate()});
  busy_at_ = now;
  cut(factor);
}

void Port::lapse(Instant now) {
  cut(std::min(rate() / std::exchange(lapses_to_, 0), 1.0));
  knee_ = HUGE_VAL;
  lapsed_ = now;
}

void Port::judge(double data_loss, double small_loss, Instant now) {
  const double loss = std::min(data_loss + small_loss / 2, 1 - kTarget);
  loss_ = loss_ * kMemory + loss * (1 - kMemory);
  const double recent = std::max(loss_.load(), (loss + std::exchange(loss_before_, loss)) / 2);
  paths_loss_ -= std::max(paths_loss_ - loss_ * kPathsMargin, 0.0) * (1 - kMemory);
  const double arrived = (1 - loss) / (1 - paths_loss_) / (1 - kTarget);
  clean_periods_ = arrived >= 1 ? clean_periods_ + 1 : 0;
  if (loss_ <= paths_loss_ + kTarget) {
    if (std::exchange(before_cuts_, {}).rate > rate() * (1 + 2 * kTarget)) {
      strained_at_ = now;
      knee_ = rate();
    }
  } else {
    before_cuts_ = {std::max(before_cuts_.rate, rate()),
                    std::max(before_cuts_.loss * kTrialMemory, recent)};
  }
  // Had the port been at fault, as much would arrive as before. Half of that gain is enough.
  const double depth = before_cuts_.rate / rate();
  const double due =
      std::min((1 - before_cuts_.loss) * std::sqrt(depth), 1 - before_cuts_.loss * kMemory);
  const double least = std::min(rate(), least_rate());
  const bool tried = depth > kTrialDepth || (rate() <= least && depth > kLeastTrialDepth);
  if (tried && 1 - loss_ < due && 1 - loss < due) {
    paths_loss_ = std::min(recent * kPathsMargin, 1 - kTarget);
    return set_rate(std::min(std::exchange(before_cuts_, {}).rate, ceiling_));
  }
  const double steepest = data_loss > kHeavyLoss && loss_ > kHeavyLoss / 2 ? 0 : kSteepestCut;
  const double growth =
      kRegain * std::min(arrived - 1, kTarget) +
      (rate() < knee_ ? kGrowth : kCautiousGrowth) * clean_periods_ * clean_periods_;
  const double factor = arrived < 1 ? std::max(std::pow(arrived, kGain), steepest) : 1 + growth;
  set_rate(std::clamp(rate() * factor, least, ceiling_));
}

}  // namespace tessera::transfer
