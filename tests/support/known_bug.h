// Marks expectations that fail because of a bug that is still open.
//
// `id` names the bug's file in journal/bugs/. `promised` has the expectations that the bug breaks.
// If one fails, that is printed, and the test goes on as if they had held. `bounded` has those that
// hold in spite of the bug, such as that a late block does come within 10 s. They fail the test as
// always, so that the bug cannot grow unseen.
#pragma once

#include <gtest/gtest-spi.h>

#include <functional>
#include <iostream>

namespace tessera {

using Expectations = std::function<void()>;

inline bool bug_shows(std::string_view id, const Expectations& promised) {
  testing::TestPartResultArray results;
  {
    const testing::ScopedFakeTestPartResultReporter intercept(&results);
    promised();
  }
  for (int index = 0; index < results.size(); ++index) {
    const testing::TestPartResult& result = results.GetTestPartResult(index);
    if (!result.failed()) continue;
    std::cout << "expected to fail: " << id << '\n' << result << '\n';
    return true;
  }
  return false;
}

// Real time can hide a bug, so the test is skipped if it does not show.
inline void known_bug_in_real_time(std::string_view id, const Expectations& promised,
                                   const Expectations& bounded) {
  const bool shows = bug_shows(id, promised);
  bounded();
  if (!shows) GTEST_SKIP() << "did not show this time: " << id;
}

// In virtual time a build gives the same run each time, so a mark that hides nothing is an error.
// The marks are of GCC's runs: the sanitizers' builds have fewer seeds, and another compiler.
inline void known_bug(std::string_view id, const Expectations& promised,
                      const Expectations& bounded) {
#ifdef __clang__
  known_bug_in_real_time(id, promised, bounded);
#else
  EXPECT_TRUE(bug_shows(id, promised)) << id << " no longer shows here. Take its mark off.";
  bounded();
#endif
}

}  // namespace tessera
