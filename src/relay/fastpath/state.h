// The little that a fast path keeps across its own restart, and shows to others. It is plain
// memory, so processes may share it.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <boost/lockfree/spsc_queue.hpp>
#include <string_view>

#include "base/time.h"
#include "fastpath/holdouts.h"
#include "fastpath/upkeep_queue.h"
#include "fastpath/verdict.h"
#include "ledger/hash.h"
#include "wire/usage.h"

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
  requests_withdrawn,
  requests_busy,
  requests_uncached,
  requests_absent,
  requests_junior,
  requests_over_share,
  data_bytes,
  demotions,  // requests that went back when their turn came, for what was asked meanwhile
};
inline constexpr auto kEventNames = std::to_array<std::string_view>(
    {"cookies", "joins", "renewals", "polls", "unproven_polls", "requests", "requests_served",
     "requests_queued", "requests_withdrawn", "requests_busy", "requests_uncached",
     "requests_absent", "requests_junior", "requests_over_share", "data_bytes", "demotions"});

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

// Tickets by age. Cohort 0 is the seniors. Seniority keeps it up to date.
struct Cohorts {
  Cohorts() {
    std::ranges::for_each(ends, [](auto& end) { end = UINT32_MAX; });
  }

  // The seniors are divided into this many equal parts.
  static constexpr uint32_t kSeniorParts = 32;

  // Pools count as admitted at time 0, and so are senior.
  uint32_t of(uint32_t admitted) const {
    return std::max(part_of(admitted) + 1, kSeniorParts) - kSeniorParts;
  }
  uint32_t part_of(uint32_t admitted) const {
    const auto passed = [&](uint32_t end) { return end <= admitted; };
    return std::ranges::partition_point(ends, passed) - ends.begin();
  }

  // On the admission clock: of each part, and then of each later cohort. The last is at 43 times as
  // many tickets as there are seniors.
  std::array<std::atomic<uint32_t>, kSeniorParts + 32> ends;
};

// Names a block in the accounts. With no bytes it names none.
struct BlockTag {
  uint32_t hash = 0;
  uint32_t bytes = 0;

  bool operator==(const BlockTag&) const = default;
};
inline BlockTag tag_of(const ledger::Hash& block, size_t bytes) {
  return {Reader(block.bytes).get<uint32_t>() | 1, static_cast<uint32_t>(bytes)};
}

struct Usage {
  BlockTag block;
  wire::Taken taken;
};

// The unit of the admission clock, which tickets record.
inline constexpr Duration kAdmissionTick = 250ms;

struct State {
  uint32_t admission_time(Instant now) const {
    return static_cast<uint32_t>(now.time_since_epoch() / kAdmissionTick + admission_offset);
  }
  // Of processor time: see Shortage.
  bool is_short(Instant now) const { return now < shed_until.load(); }
  bool sheds(uint32_t admitted, Instant now) const {
    return is_short(now) && admitted >= shed_from;
  }

  Counters<Event, kEventNames.size()> events;
  VerdictCounters verdicts;
  // The admission clock less the monotonic clock, in quarter seconds. 0: not set yet.
  std::atomic<int64_t> admission_offset{0};
  Cohorts cohorts;
  // Tickets admitted before this time have the gate's first queues.
  std::atomic<uint32_t> gate_senior_before{UINT32_MAX};
  // Until then the gate lets in little from tickets admitted at that time or later: see Shortage.
  std::atomic<Instant> shed_until{kLongAgo};
  std::atomic<uint32_t> shed_from{UINT32_MAX};
  // Tickets in use and the seniors among them, as last estimated; and standing requests.
  std::atomic<uint32_t> tickets{0};
  std::atomic<uint32_t> seniors{0};
  std::atomic<size_t> waiting{0};
  // Until then the front is starting a herd down its lanes: see Scheduler.
  std::atomic<Instant> lanes_first_until{kLongAgo};
  // The operator has asked this machine's front, or its whole relay, to drain.
  std::atomic<bool> drains{false};
  // From then on hellos and polls get no answer: see front/standing.h.
  std::atomic<Instant> answers_until{kNever};
  // Polls are answered only for clients that have nowhere else to go.
  enum class SendsAway : uint8_t { nobody, to_other_fronts, to_other_relays };
  std::atomic<SendsAway> sends_away{SendsAway::nobody};
  Holdouts holdouts;
  // The fast path was then not reading polls, so their absence says nothing.
  std::atomic<Instant> stalled_at{kLongAgo};
  // The cache has all that any other front had then.
  std::atomic<Instant> up_to_date_at{kNever};
  // From the slow path.
  std::atomic<uint32_t> peers_heard{0};
  // For the other fronts and relays. What finds it full is not told.
  boost::lockfree::spsc_queue<Usage, boost::lockfree::capacity<8192>> untold;
  // For the gate: tickets whose requests for blocks are background work.
  boost::lockfree::spsc_queue<uint64_t, boost::lockfree::capacity<8192>> overdrawn;
  // Of pools and seniors, and of everyone else.
  std::array<UpkeepQueue, 2> upkeep;
};

}  // namespace tessera::fastpath
