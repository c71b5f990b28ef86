// Which listed neighbours keep their places.
#include "neighbours/neighbourhood.h"

#include <fmt/format.h>

#include "neighbours/serving_client.h"

namespace tessera::neighbours {
namespace {

struct NoClient : Host, transfer::Fetcher::Owner, transfer::Tracker::Owner {
  MOCK_METHOD(std::vector<RelayPath>, relay_paths, (Instant), (const, override));
  MOCK_METHOD(std::optional<Hop>, hop_toward,
              (const wire::CarriedHead&, const wire::Endpoint&, Instant), (override));
  MOCK_METHOD(wire::Ways, ways, (), (const, override));
  MOCK_METHOD(std::vector<wire::Path>, neighbour_paths, (), (const, override));
  MOCK_METHOD(Instant, direct_until, (), (const, override));
  MOCK_METHOD(bool, is_in_want, (Instant), (const, override));
  MOCK_METHOD(bool, upload_stalled, (Instant), (const, override));
  MOCK_METHOD(std::optional<ledger::Height>, lowest_block, (), (override));
  MOCK_METHOD(const ledger::Entry&, tip, (), (const, override));
  MOCK_METHOD(const wire::Certificate&, certificate, (), (const, override));
  MOCK_METHOD(bool, lacks, (const ledger::Entry&), (const, override));
  MOCK_METHOD(bool, is_done_with, (const ledger::Entry&), (const, override));
  MOCK_METHOD(RelaysTip, relays_tip, (), (const, override));
  MOCK_METHOD(Reach, reach, (), (const, override));
  MOCK_METHOD(void, on_forwarded, (const wire::Announcement&, Instant), (override));
  MOCK_METHOD(void, on_attested, (const wire::Attestation&, Instant, Instant), (override));
  MOCK_METHOD(void, carry, (const transfer::PreparedBlockPtr&, BranchPtr, Instant), (override));
  MOCK_METHOD(void, stop_carrying, (const ledger::Hash&), (override));
  MOCK_METHOD(bool, has_handed_on, (const ledger::Hash&), (const, override));
  MOCK_METHOD(void, reach_back, (std::optional<ledger::Height>), (override));
  MOCK_METHOD(void, on_download_ended, (const transfer::Fetcher::Job&, Instant), (override));
  MOCK_METHOD(bool, wants, (const ledger::Entry&), (const, override));
};

TEST(Neighbourhood, OneRelayReplacesOnlyHalfOfThoseThatAHijackHasSilenced) {
  auto made = std::make_shared<wire::Roster>(wire::Roster{.chain = ledger::ChainParams::tessera()});
  for (wire::RelayId id = 0; id < 4; ++id) made->relays.push_back({id});
  const wire::RosterPtr roster = made;
  const std::vector locals{at("192.0.2.1:1000")};
  transfer::Recorder out;
  wire::Entropy entropy(wire::Seed{1});
  transfer::Assembler assembler;
  ledger::HeaderTree tree(roster->chain);
  testing::StrictMock<NoClient> client;
  transfer::Fetcher fetcher(assembler, client, false);
  transfer::Tracker tracker(tree, fetcher, client, false);
  const neighbours::Setup setup{
      roster, locals,  false,   out,   entropy, assembler, std::make_shared<transfer::Link>(),
      tree,   fetcher, tracker, client};
  Neighbourhood known(setup, [](const Neighbour&) {});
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
