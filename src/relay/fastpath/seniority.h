// The admission clock, and the rule that keeps a crowd of newcomers from delaying earlier clients.
//
// Shares cannot do that job: each of 15,000 greedy tickets gets too little to look greedy. So
// seniors are equal, and juniors wait behind them, oldest first. A ticket becomes senior after a
// second, except:
//
// - While the port is in demand. A crowd that takes the port stays junior.
// - Within a minute of an influx of tickets, which gives a crowd time to show what it wants. The
//   clients that a relay admits before its first block are no influx: they have no one to push
//   aside.
//
// A crowd may lie in wait until it is senior. So seniors are equal only within a generation, and a
// later generation passes an earlier one only with the small part of the port that is kept for slow
// links. A later generation that asks or sends far more than an honest one is junior again, and so
// is one that wants the port for longer than a block should take. If the first generation does
// the latter with no new block to explain it, everyone is served oldest first. Both last until the
// port has been calm for a while.
#pragma once

#include "fastpath/state.h"

namespace tessera::fastpath {

class Seniority {
 public:
  static constexpr Duration kProbation = 1s;
  static constexpr Duration kLongProbation = 60s;
  static constexpr Duration kReviewEvery = 250ms;
  // The deadline for a block. Before that it may be an honest herd, which the order of age would
  // harm, since it ignores slow links.
  static constexpr Duration kLongestHerd = 5s;
  // Pressure builds up to this, and calm removes it twice as fast.
  static constexpr Duration kMostPressure = 60s;

  static constexpr uint32_t kPlaces = Generations::kMost + 544;

  Seniority(State& state, Instant now, WallTime wall);

  // Any thread may call these five.

  // The admission clock. It reads the wall clock once in a relay's life and then follows the
  // monotonic one, so no step of the wall clock touches it.
  uint32_t admission_time(Instant now) const;
  // The same, for a new ticket.
  uint32_t admit(Instant now);
  // Called for each genuine datagram. A ticket from the future shows that the wall clock was behind
  // at the start. The admission clock moves up to it, or newcomers would pass for the oldest.
  void witness(uint32_t admitted, Instant now);
  // Pools count as admitted at time 0, and so are senior.
  bool is_senior(uint32_t admitted) const { return admitted < state_.senior_before; }
  bool review_due(Instant now) const { return now >= reviewed_.load() + kReviewEvery; }

  // One thread at a time may call the rest.

  // A ticket's place in the order of service, below kPlaces. The first are those of the
  // generations. The others are exact within 16 s of when seniority ends, where a crowd begins, and
  // within an eighth further off.
  uint32_t place_of(uint32_t admitted) const;
  // The same for a request that would take the port this long, which counts against its generation.
  uint32_t place_request(uint32_t admitted, bool slow_link, Duration port_time, Instant now);
  void note_service(Duration port_time, uint32_t place);
  // `published_bytes` grows with each new block.
  void review(Instant now, uint64_t published_bytes);

 private:
  // Admissions that may turn out to be an influx.
  struct Wave {
    uint32_t start = 0;
    Duration excess{};  // by how much they are ahead of the usual pace
    Duration lull{};    // since they last were faster than it
    bool counted = false;
  };
  // Of one generation's seniors.
  struct Conduct {
    Duration served{};  // since the last review
    Duration herd{};    // how long they have used or wanted the port without a break
    // These three are not kept for the first generation, which has no elders to harm.
    Duration asked{};                    // since the last review
    Duration overreach{};                // what they have asked for, less the time that has passed
    std::atomic<uint32_t> datagrams{0};  // since the last review
  };

  Duration probation(Duration span, uint32_t admissions, bool new_block);
  void watch_for_influx(Instant now, Duration span, uint32_t admissions);
  void judge_generation(uint32_t generation, Duration span);

  State& state_;
  std::atomic<uint32_t> first_admission_{UINT32_MAX};
  std::atomic<uint32_t> oldest_seen_{UINT32_MAX};  // of nodes' tickets
  std::atomic<uint32_t> admissions_{0};            // since the last review
  Wave wave_;
  Instant early_spent_to_ = kLongAgo;
  uint64_t published_bytes_ = 0;
  std::atomic<Instant> reviewed_;
  Duration served_{};  // since the last review
  std::array<Conduct, Generations::kMost> conduct_;
};

}  // namespace tessera::fastpath
