// How near a machine is to its Limits, and whether it is crowded.
//
// It is crowded while its port is strained, and from when polls exceed their limit until they are
// well below it. A limit counts as reached for a minute or two, so that a scrape cannot miss it.
#pragma once

#include <vector>

#include "fastpath/cache.h"
#include "fastpath/limits.h"
#include "fastpath/state.h"
#include "transfer/serve/port.h"

namespace tessera::fastpath {

class Load {
 public:
  // So that a scrape between two blocks sees that it was crowded.
  static constexpr Duration kShownFor = 1min;

  struct Limit {
    std::string_view name;
    size_t used = 0;
    size_t most = 0;

    bool reached() const { return used >= most; }
  };
  struct Tables {
    size_t subscribers = 0;
    size_t servers = 0;
  };

  Load(const Limits& limits, const State& fast, const transfer::Port& port, size_t most_servers);

  void advance(const Tables& tables, Instant now);

  // Nodes follow no crowded relay's forecast, so a strain must not count until the next block.
  bool crowded(Instant now) const { return many_polls_ || port_.strained(now, kDeadline); }
  // For the operator.
  bool crowded_lately(Instant now) const { return now < crowded_at_ + kShownFor; }
  // With the most that was used lately.
  const std::vector<Limit>& limits() const { return limits_; }

 private:
  void count_polls(Instant now);

  const State& fast_;
  const transfer::Port& port_;
  double most_polls_per_s_;
  double polls_per_s_ = 0;
  uint64_t polls_ = 0;
  Instant counted_ = kLongAgo;
  bool many_polls_ = false;
  Instant crowded_at_ = kLongAgo;
  std::vector<Limit> limits_;
  std::vector<size_t> peaks_;  // of this minute
  Instant minute_ends_ = kLongAgo;
};

}  // namespace tessera::fastpath
