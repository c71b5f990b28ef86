// The little that a fast path keeps across its own restart, and shows to others. It is plain
// memory, so processes may share it.
#pragma once

#include <array>
#include <atomic>
#include <string_view>

#include "base/time.h"
#include "fastpath/generations.h"
#include "fastpath/verdict.h"

namespace tessera::fastpath {

enum class Event : uint8_t {
  cookies,
  joins,
  renewals,
  polls,  // proven ones
  unproven_polls,
  requests,
  requests_served,
  requests_queued,  // told to wait
  promises_missed,  // data or word came so late that the asker may have asked again
  requests_busy,
  requests_uncached,
  requests_absent,
  requests_junior,
  requests_over_share,
  data_bytes,
  demotions,  // reviews at which a generation was made junior, or served by age
};
inline constexpr auto kEventNames = std::to_array<std::string_view>(
    {"cookies", "joins", "renewals", "polls", "unproven_polls", "requests", "requests_served",
     "requests_queued", "promises_missed", "requests_busy", "requests_uncached", "requests_absent",
     "requests_junior", "requests_over_share", "data_bytes", "demotions"});

// Counts that only grow, one for each value of an enumeration.
template <class Name, size_t Size>
class Counters {
 public:
  void add(Name name, uint64_t amount = 1) {
    cells_[static_cast<size_t>(name)].value.fetch_add(amount, std::memory_order_relaxed);
  }
  uint64_t operator[](Name name) const {
    return cells_[static_cast<size_t>(name)].value.load(std::memory_order_relaxed);
  }

 private:
  struct alignas(64) Cell {
    std::atomic<uint64_t> value{0};
  };
  std::array<Cell, Size> cells_;
};
using VerdictCounters = Counters<Verdict, kVerdicts>;

struct State {
  // Who goes first, the lowest first: each generation of seniors, then juniors.
  static constexpr uint32_t kJunior = Generations::kMost;
  uint32_t standing_of(uint32_t admitted) const {
    return admitted < senior_before ? generations.of(admitted) : kJunior;
  }

  Counters<Event, kEventNames.size()> events;
  VerdictCounters verdicts;
  // The admission clock less the monotonic clock, in quarter seconds. 0: not set yet.
  std::atomic<int64_t> admission_offset{0};
  // Tickets admitted before this time are senior.
  std::atomic<uint32_t> senior_before{0};
  Generations generations;
  // The rest is Seniority's own.
  std::atomic<Duration> pressure{};
  std::atomic<Duration> influx{};
  std::atomic<bool> strict_order{false};
  std::atomic<bool> founded{false};
};

}  // namespace tessera::fastpath
