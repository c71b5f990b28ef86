// How long accepted blocks have spent in each stage.
#pragma once

#include <prometheus/histogram.h>

#include "slowpath/slow_path.h"

namespace tessera::daemon {

struct StageTimes {
  struct Stage {
    const char* name;
    Duration slowpath::Stages::* member;
    prometheus::Histogram seconds{{0.001, 0.003, 0.01, 0.03, 0.1, 0.3, 1, 2, 5, 15}};
  };

  void add(const slowpath::Stages& block) {
    last = block;
    for (Stage& stage : stages) stage.seconds.Observe(to_seconds(block.*stage.member));
  }

  std::optional<slowpath::Stages> last;
  std::array<Stage, 3> stages{{{"receive", &slowpath::Stages::receive},
                               {"wait", &slowpath::Stages::wait},
                               {"validate", &slowpath::Stages::validate}}};
};

}  // namespace tessera::daemon
