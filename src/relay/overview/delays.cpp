#include "overview/delays.h"

#include <cmath>
#include <numeric>

namespace tessera::overview {
namespace {

constexpr double kBinsPerDoubling = 8;
constexpr double kUnitSeconds = 0.016;
constexpr size_t kLastBin = 200;  // six days

Duration middle_of(size_t bin) {
  const double doublings = (static_cast<double>(std::min(bin, kLastBin)) + 0.5) / kBinsPerDoubling;
  return from_seconds(kUnitSeconds * (std::exp2(doublings) - 1));
}

}  // namespace

void Delays::add(Duration delay, uint32_t times) {
  const double units = std::max(to_seconds(delay), 0.0) / kUnitSeconds;
  const auto bin = std::min(static_cast<size_t>(kBinsPerDoubling * std::log2(1 + units)), kLastBin);
  if (bin >= bins.size()) bins.resize(bin + 1);
  bins[bin] += std::min(times, UINT32_MAX - bins[bin]);
  longest = std::max(longest, delay);
}

void Delays::add(const Delays& other, Duration more) {
  for (size_t bin = 0; bin < other.bins.size(); ++bin) {
    if (other.bins[bin] > 0) add(std::min(middle_of(bin), other.longest) + more, other.bins[bin]);
  }
  if (!other.bins.empty()) longest = std::max(longest, other.longest + more);
}

uint64_t Delays::count() const { return std::accumulate(bins.begin(), bins.end(), uint64_t{0}); }

Duration Delays::quantile(double share) const {
  double left = std::max(share * static_cast<double>(count()), 1.0);
  for (size_t bin = 0; bin + 1 < bins.size(); ++bin) {
    left -= bins[bin];
    if (left <= 0) return middle_of(bin);
  }
  return longest;
}

}  // namespace tessera::overview
