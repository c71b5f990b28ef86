#include "runner/troubles.h"

#include <gmock/gmock.h>

namespace tessera::runner {
namespace {

using client::Route;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

TEST(TroubleWatch, TellsOnceOfWhatLastsAndDoesNotEndItForWantOfRelays) {
  TroubleWatch watch;
  Instant now{1h};
  const auto after = [&](Duration time, Route route, size_t listed_at) {
    return watch.update({.route = route, .serving = client::ServingView{listed_at}}, now += time);
  };
  EXPECT_THAT(after(0s, Route::none, 0), IsEmpty());
  EXPECT_THAT(after(1min, Route::relay, 0), IsEmpty());
  EXPECT_THAT(after(TroubleWatch::kSettling - 1ms, Route::relay, 0), IsEmpty());
  EXPECT_THAT(after(1ms, Route::relay, 0), ElementsAre(Field(&Trouble::ended, false)));
  EXPECT_THAT(after(1min, Route::none, 0), IsEmpty());
  EXPECT_THAT(after(1min, Route::relay, 0), IsEmpty());
  EXPECT_EQ(watch.told().size(), 1);
  EXPECT_THAT(after(1s, Route::relay, 1), ElementsAre(Field(&Trouble::ended, true)));
  EXPECT_THAT(watch.told(), IsEmpty());
}

TEST(TroubleWatch, TellsOfAnAddressThatWasNeverAnswered) {
  TroubleWatch watch;
  const std::vector<client::RelayView> relays{{.paths = {{*wire::parse_endpoint("192.0.2.7")}}}};
  const Instant start{1h};
  EXPECT_THAT(watch.update({.relays = relays}, start), IsEmpty());
  EXPECT_THAT(watch.update({.relays = relays}, start + TroubleWatch::kSettling),
              ElementsAre(Field(&Trouble::kind, Trouble::Kind::address)));
}

}  // namespace
}  // namespace tessera::runner
