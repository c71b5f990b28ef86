// The outer bound of a known bug that only misses deadlines.
#pragma once

#include <gtest/gtest.h>

#include "sim/observer.h"

namespace tessera::sim {

// Every block came before the run ended, nothing was wrong, and so many deadlines at most were
// missed.
inline void expect_only_late(const std::vector<Violation>& violations, size_t most) {
  size_t missed = 0;
  for (const Violation& violation : violations) {
    EXPECT_EQ(violation.severity, Severity::late) << violation;
    missed += violation.count;
  }
  EXPECT_LE(missed, most) << testing::PrintToString(violations);
}

}  // namespace tessera::sim
