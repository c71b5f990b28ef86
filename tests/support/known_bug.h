// Marks expectations that fail because of a bug that is still open.
#pragma once

#include <gtest/gtest-spi.h>

#include <iostream>

namespace tessera {

// Runs `expectations`. If any fails, the bug has shown: that is printed, and the test goes on as if
// they had held. If none does, the test counts as skipped, since a change of timing can hide a bug
// without mending it. What fails outside of them fails the test as always.
//
// `id` names the bug's file in journal/bugs/.
template <class Expectations>
void known_bug(std::string_view id, const Expectations& expectations) {
  testing::TestPartResultArray results;
  {
    const testing::ScopedFakeTestPartResultReporter intercept(&results);
    expectations();
  }
  for (int index = 0; index < results.size(); ++index) {
    const testing::TestPartResult& result = results.GetTestPartResult(index);
    if (!result.failed()) continue;
    std::cout << "expected to fail: " << id << '\n' << result << '\n';
    return;
  }
  GTEST_SKIP() << "did not show this time: " << id;
}

}  // namespace tessera
