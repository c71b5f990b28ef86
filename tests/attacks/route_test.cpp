// A client's route follows a cut, and not the loss of a poll.
#include "attacks/story.h"

namespace tessera::sim {
namespace {

using client::Route;

class Routes : public Story {
 protected:
  bool turns(Route route, Duration limit) {
    return world.run_until([&] { return pool.client().route() == route; }, limit);
  }
};

TEST_F(Routes, LossLeavesItAloneAndACutEndsIt) {
  ASSERT_EQ(pool.client().route(), Route::relay);
  {
    const auto loss = apply(both_ways(heavy_loss(world, only(pool.host()), relays(), 0.3)));
    EXPECT_FALSE(world.run_until([&] { return pool.client().route() != Route::relay; }, 120s));
  }
  {
    const auto cut = separate(only(pool.host()), relays());
    EXPECT_TRUE(turns(Route::none, 6s));
  }
  EXPECT_TRUE(turns(Route::relay, 3s));
}

}  // namespace
}  // namespace tessera::sim
