#include "scenario/text.h"

namespace tessera::scenario {
namespace {

using testing::DoubleNear;

constexpr std::string_view kHeader = "role,latitude,longitude,weight\n";
// A quarter of the equator apart, which is 10,008 km.
constexpr std::string_view kRelays = "relay,0,0,\nrelay,0,90,\n";

Plan plan_on(std::string_view map) {
  const Scratch folder;
  folder.write("map.csv", map);
  return draw_plan(read_scenario(folder.write("test.toml", R"(relays = 2
      nodes = 2000
      pools = 1
      network = {map = "map.csv", mesh_rtt_ms = 900}
      client_class = [{access_ms = [10, 20], rtt_ms = 900}]
      block = [{at_s = 0}])")));
}

double ms(Duration duration) { return to_seconds(duration) * 1000; }

TEST(Map, RoundTripsFollowTheGreatCircleAndEachEndsAccess) {
  const Plan plan = plan_on(fmt::format("{}{}clients,90,0,3\nclients,0,0,1\n", kHeader, kRelays));
  EXPECT_THAT(ms(plan.mesh[0][1].rtt), DoubleNear(150.1 + 1, 0.1));
  size_t at_the_pole = 0;
  for (const PlannedClient& client : std::span(plan.clients).first(2000)) {
    const bool polar = distance_km(client.place, Place::at(90, 0)) <= 200;
    at_the_pole += polar;
    ASSERT_TRUE(polar || distance_km(client.place, Place::at(0, 0)) <= 200);
    ASSERT_THAT(ms(client.access), DoubleNear(15, 5));
    ASSERT_THAT(ms(client.rtt[0] - client.access),
                DoubleNear(polar ? 150.6 : 2, polar ? 3.1 : 1.5));
  }
  EXPECT_NEAR(at_the_pole, 1500, 80);
  const PlannedClient& a = plan.clients[0];
  const PlannedClient& b = plan.clients[1];
  EXPECT_THAT(ms(plan.rtt_between(0, 1) - a.access - b.access),
              DoubleNear(0.015 * distance_km(a.place, b.place), 0.001));
}

TEST(Map, WithoutOneTwoClientsAreTheMeanOfTheirRoundTripsApart) {
  const Plan plan = plan_of(R"(relays = 1
      nodes = 1
      client_class = [{rtt_ms = 100}]
      pool_class = [{count = 1, rtt_ms = 20}]
      block = [{at_s = 0}])");
  EXPECT_EQ(plan.rtt_between(0, 1), 60ms);
}

TEST(Map, TakesAFileAsASpreadsheetSavesIt) {
  const Plan plan = plan_on(
      "\xEF\xBB\xBF"
      "Role;Latitude;Longitude;Weight\r\nRelay;0;-0,5;\r\nRelay;0;89,500;\r\nClients;1;1;0,5\r\n;;;"
      "\r\n");
  EXPECT_THAT(ms(plan.mesh[0][1].rtt), DoubleNear(151.1, 0.1));
}

TEST(Map, NamesWhatIsWrong) {
  for (const auto& [rows, problem] : {std::pair{"clients,91,0,1", "line 4: column \"latitude\""},
                                      {"clients,0,nan,1", "longitude"},
                                      {"clients,0,0,-1", "weight"},
                                      {"client,0,0,1", "relay or clients"},
                                      {"clients,0,0,0", "no clients row"}}) {
    const std::string map = fmt::format("{}{}{}\n", kHeader, kRelays, rows);
    EXPECT_THAT([&] { plan_on(map); }, Refuses(problem));
  }
  EXPECT_THAT([] { plan_on(fmt::format("{}relay,0,0,\nclients,0,0,1", kHeader)); },
              Refuses("1 relay rows"));
  EXPECT_THAT([] { plan_on(""); }, Refuses("role"));
}

}  // namespace
}  // namespace tessera::scenario
