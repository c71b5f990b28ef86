#include "client/route.h"

#include <gmock/gmock.h>

namespace tessera::client {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RouteTest : public testing::Test {
 protected:
  // What is told while this lasts.
  std::vector<Route> during(Duration time, const Ways& ways,
                            std::optional<Status> status = Status::fresh) {
    std::vector<Route> told;
    for (const Instant end = now + time; now < end; now += 100ms) {
      if (watch.update(ways, status, now)) told.push_back(*watch.route());
    }
    return told;
  }

  RouteWatch watch;
  Instant now{1h};
};

TEST_F(RouteTest, TheBestWayIsToldOnceItHasLasted) {
  EXPECT_THAT(during(1s, {.neighbours = true}), IsEmpty());
  EXPECT_THAT(during(100ms, {true, true, true, true}), ElementsAre(Route::relay));
  EXPECT_THAT(during(RouteWatch::kSettling, {false, true, true, true}), IsEmpty());
  EXPECT_THAT(during(100ms, {false, true, true, true}), ElementsAre(Route::neighbours));
  EXPECT_THAT(during(9s, {.one_way = true, .hidden = true}), ElementsAre(Route::one_way));
  EXPECT_THAT(during(9s, {.hidden = true}), ElementsAre(Route::hidden));
}

TEST_F(RouteTest, NeitherShortGapsNorShortReturnsAreTold) {
  during(1s, {.relay = true});
  for (int i = 0; i < 5; ++i) {
    EXPECT_THAT(during(1500ms, {.neighbours = true}), IsEmpty());
    EXPECT_THAT(during(100ms, {.relay = true}), IsEmpty());
  }
  during(9s, {.neighbours = true});
  EXPECT_THAT(during(1500ms, {.relay = true}), IsEmpty());
  EXPECT_THAT(during(9s, {.neighbours = true}), IsEmpty());
}

TEST_F(RouteTest, NoneWaitsForTheStatusAndEndsAtOnce) {
  EXPECT_THAT(during(4s, {}, std::nullopt), IsEmpty());
  EXPECT_THAT(during(100ms, {}, Status::stale), ElementsAre(Route::none));
  EXPECT_THAT(during(100ms, {.neighbours = true}), ElementsAre(Route::neighbours));
  EXPECT_THAT(during(4s, {}), IsEmpty());
  EXPECT_THAT(during(100ms, {}, Status::isolated), ElementsAre(Route::none));
}

}  // namespace
}  // namespace tessera::client
