#include <gmock/gmock.h>

#include "client/deliveries_model.h"

namespace tessera::client {
namespace {

TEST(Deliveries, FollowTheModel) {
  Tally tally = play_seeds<DeliveriesModel>(2000, 400);
  for (const char* name : {"new trees", "restarts", "gaps", "gaps filled", "starts that fell",
                           "steps with a gap sought"}) {
    EXPECT_GT(tally[name], 100) << name;
  }
}

}  // namespace
}  // namespace tessera::client
