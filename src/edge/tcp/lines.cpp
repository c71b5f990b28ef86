#include "tcp/lines.h"

#include <cmath>
#include <utility>

namespace tessera::tcp {
namespace {

// A slow start is over by then.
constexpr int kRoundTripsPerSpell = 5;

}  // namespace

double Lines::rate_of(const wire::Endpoint& line, Instant now) const {
  const auto slow = slow_.find(host_of(line));
  return slow != slow_.end() && now < slow->second.when + kMemory ? slow->second.bytes_per_s
                                                                  : HUGE_VAL;
}

std::optional<wire::Endpoint> Lines::judge(const Standing& standing,
                                           std::span<const wire::Endpoint> lines, Instant now) {
  if (!standing.in_want) slow_.clear();
  const bool goes_on = standing.in_want && before_.in_want && standing.line == before_.line;
  if (goes_on && now < began_ + std::max(kSpell, kRoundTripsPerSpell * standing.rtt))
    return std::nullopt;
  const uint64_t bytes = standing.bulk - std::exchange(before_, standing).bulk;
  const Instant began = std::exchange(began_, now);
  if (!goes_on || bytes == 0) return std::nullopt;
  const double rate = static_cast<double>(bytes) / to_seconds(now - began);
  if (rate >= kNeededBytesPerS) return std::nullopt;

  slow_[host_of(standing.line)] = {rate, now};
  std::optional<wire::Endpoint> best;
  for (const wire::Endpoint& line : lines) {
    if (is_wildcard(line) && is_ipv4(line) == is_ipv4(standing.line)) continue;
    if (rate_of(line, now) > (best ? rate_of(*best, now) : 2 * rate)) best = line;
  }
  // It may not lead to the server at all.
  if (best) slow_[host_of(*best)] = {rate, now};
  return best;
}

}  // namespace tessera::tcp
