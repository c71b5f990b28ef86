#include "base/workers.h"

#include <gtest/gtest.h>

#include <thread>

namespace tessera {
namespace {

TEST(Workers, NestedAndConcurrentLoopsTakeEachStepOnce) {
  Workers workers(4);
  const auto count_steps = [&] {
    for (size_t size = 0; size < 100; ++size) {
      std::vector<int> visits(size * size);
      workers.for_each(size, [&](size_t row) {
        workers.for_each(size, [&](size_t column) { ++visits[row * size + column]; });
      });
      ASSERT_EQ(visits, std::vector(size * size, 1));
    }
  };
  const std::jthread other(count_steps);
  count_steps();
}

TEST(Workers, BothRunEvenIfOneThrows) {
  for (const unsigned threads : {0, 2}) {
    Workers workers(threads);
    int runs = 0;
    const auto fail = [] { throw std::out_of_range("no"); };
    EXPECT_THROW(workers.both(fail, [&] { ++runs; }), std::out_of_range);
    EXPECT_THROW(workers.both([&] { ++runs; }, fail), std::out_of_range);
    EXPECT_EQ(runs, 2);
  }
}

}  // namespace
}  // namespace tessera
