// Which listed neighbours keep their places.
#include "neighbours/neighbourhood.h"

#include <fmt/format.h>

#include "neighbours/no_client.h"

namespace tessera::neighbours {
namespace {

TEST(Neighbourhood, OneRelayReplacesOnlyHalfOfThoseThatAHijackHasSilenced) {
  wire::Roster roster{.chain = ledger::ChainParams::tessera()};
  for (wire::RelayId id = 0; id < 4; ++id) roster.relays.push_back({id});
  BareSetup bare(roster);
  Neighbourhood known(bare.setup, [](const Neighbour&) {});
  Instant now{1h};
  int listed = 0;
  const auto list = [&](wire::RelayId relay, int count) {
    while (count-- > 0)
      known.add(at(fmt::format("100.{}.0.1:8405", ++listed)), {Origin::Kind::far, relay}, now);
  };
  const auto places_of = [&](wire::RelayId relay) {
    return std::ranges::count(known.members(), relay, [](auto& one) { return one->origin.relay; });
  };
  for (wire::RelayId relay = 1; relay < 4; ++relay) list(relay, 8);
  for (const Instant end = now + 30s; now < end; now += 100ms)
    known.advance([] { return wire::Watch{}; }, now);
  ASSERT_TRUE(std::ranges::all_of(known.members(), &Neighbour::given_up));

  list(0, 100);
  EXPECT_EQ(places_of(0), 12);
  for (wire::RelayId relay = 1; relay < 4; ++relay) EXPECT_EQ(places_of(relay), 4);
}

}  // namespace
}  // namespace tessera::neighbours
