#include "transfer/fetch/bucket.h"

#include <cmath>

#include "transfer/coding/packer.h"

namespace tessera::transfer {
namespace {

// The reach of a round that is cut, and of one that is whole.
constexpr double kCut = 0.85;
constexpr double kWhole = 0.9;
// Over the root of a round's datagrams. Where chance loses half, that is 3.6 standard deviations.
constexpr double kDoubt = 1.5;
// Saved credit alone would pass a shorter round.
constexpr Duration kShortestRound = 100ms;
constexpr int kLongestRound = 4;  // of those
// The bucket must never overflow with credit while a block is wanted.
constexpr double kSurplus = 1.25;
constexpr double kGrowth = 1.5;
// The rate has grown elevenfold by then.
constexpr uint32_t kMostWholeRounds = 6;
constexpr Duration kMemory = 1min;
// A bucket is full again after this.
constexpr Duration kIdle = 1s;
// About what a node may send. At kLeastRate that is three datagrams for each.
constexpr double kMostRequestsPerS = 120;

}  // namespace

uint32_t Bucket::burst() const {
  if (limits_.burst == UINT32_MAX) return limits_.burst;
  return std::max(limits_.burst,
                  static_cast<uint32_t>(limits_.rate / kWireBytesPerDatagram / kMostRequestsPerS));
}

bool Bucket::turn_to(Supplier supplier) {
  const bool lifts = !std::isinf(limits_.rate) && !limits_.confirmed && supplier != suspect_;
  if (lifts) limits_ = {};
  return lifts;
}

void Bucket::grow() {
  limits_.rate *= kGrowth;
  if (++limits_.whole_rounds == kMostWholeRounds) limits_ = {};
}

void Bucket::on_reply(const Reply& reply, Instant now) {
  if (now >= std::exchange(replied_, now) + kIdle) {
    most_received_ = 0;
    round_ = {};
  }
  most_received_ = std::max(most_received_, reply.received);
  if (now >= limits_.cut + kMemory) limits_ = {};
  if (reply.asked <= round_.began) {
    round_.of_earlier += reply.received;
    return;
  }
  round_.first_asked = std::min(round_.first_asked, reply.asked);
  const bool is_short = reply.received < reply.expected;
  round_.short_replies += is_short ? 1 : 0;
  round_.datagrams += reply.received;
  round_.reach +=
      is_short ? (2.0 * reply.places + reply.received) / reply.expected : reply.received;
  round_.rate += reply.rate * reply.received;
  const double reach = round_.reach / round_.datagrams;
  const double rate = round_.rate / round_.datagrams;
  const Duration length = from_seconds(round_.datagrams * kWireBytesPerDatagram / rate);

  if (round_.short_replies > 1 && reach + kDoubt / std::sqrt(round_.datagrams) < kCut) {
    // The reach overlooks replies that are lost whole. What came overlooks that the link may have
    // idled.
    const double came = (round_.datagrams + round_.of_earlier) * kWireBytesPerDatagram /
                        to_seconds(std::max<Duration>(now - round_.first_asked, 1ms));
    const Supplier former = std::exchange(suspect_, reply.supplier);
    limits_ = {.rate = std::max(kSurplus * std::min(reach * rate, came), kLeastRate),
               .burst = std::isinf(limits_.rate) ? limits_.burst : most_received_,
               .cut = now,
               .confirmed = limits_.confirmed || (former != nullptr && former != suspect_)};
  } else if (reach > kWhole && length >= kShortestRound) {
    if (rate > kWhole * limits_.rate) grow();
  } else if (length < kLongestRound * kShortestRound) {
    return;
  }
  round_ = {.began = now};
}

}  // namespace tessera::transfer
