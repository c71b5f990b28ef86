#include "base/meanwhile.h"

#include <gtest/gtest.h>

#include <thread>

namespace tessera {
namespace {

TEST(Meanwhile, AHelperThatStandsStillDoesNotHoldTheCallerUp) {
  if (std::thread::hardware_concurrency() < 2) GTEST_SKIP() << "one core has no helpers";
  const auto begun = std::make_shared<std::promise<void>>();
  std::promise<void> go_on;
  Meanwhile<int> answer(
      [begun, caller = std::this_thread::get_id(), may_go_on = go_on.get_future().share()] {
        if (std::this_thread::get_id() != caller) {
          begun->set_value();
          may_go_on.wait();
        }
        return 42;
      });
  begun->get_future().wait();
  EXPECT_EQ(answer.get(), 42);
  go_on.set_value();
}

}  // namespace
}  // namespace tessera
