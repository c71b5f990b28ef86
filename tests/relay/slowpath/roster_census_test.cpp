#include "slowpath/clients/roster_census.h"

#include <gmock/gmock.h>

#include "wire/roster_edition.h"

namespace tessera::slowpath {
namespace {

using testing::ElementsAre;
using testing::Pair;

wire::Roster with_editions(uint32_t count) {
  const std::vector<wire::Endpoint> address(1);
  wire::Roster roster{.relays = {{0, {}, address, address}}, .signers = {{wire::PublicKey{}}}};
  while (roster.serial() < count) roster.editions.push_back(wire::Edition::next_of(roster).bytes());
  return roster;
}

wire::Channel node(uint64_t id) { return {.session = {{.id = id, .epoch = 1}}}; }

constexpr size_t kMostClients = 1 << 16;

wire::AskNextRoster holding(const wire::Roster& roster, uint32_t serial) {
  return {serial, wire::Edition::parse(roster.editions.at(serial - 1)).value().id()};
}

TEST(RosterCensus, CountsEachClientOnceAndTellsHistoriesApart) {
  const wire::Roster roster = with_editions(2);
  RosterCensus census(roster, kMostClients);
  const Instant start{1h};
  EXPECT_TRUE(census.on_ask(node(1), holding(roster, 1), start));
  EXPECT_TRUE(census.on_ask(node(1), holding(roster, 2), start));
  census.on_subscribe(node(1), start);
  census.on_ask(node(2), wire::AskRoster{2}, start);
  EXPECT_FALSE(census.on_ask(node(3), holding(with_editions(2), 2), start));
  census.on_ask(node(4), wire::AskRoster{0}, start);
  census.on_subscribe(node(5), start);
  for (const uint16_t port : {1, 2}) {
    const wire::Channel pool{.path = {{.port = port}}, .session = {{.id = 9}}};
    census.on_ask(pool, holding(roster, port), start + 1s);
  }
  census.advance(start + 29s);
  EXPECT_THAT(census.counts().by_serial, ElementsAre(Pair(0, 1), Pair(1, 2), Pair(2, 2)));
  EXPECT_EQ(census.counts().other, 2);
  census.advance(start + 30s);
  EXPECT_THAT(census.counts().by_serial, ElementsAre(Pair(1, 1), Pair(2, 1)));
}

TEST(RosterCensus, ACrowdThatHidesAClientIsAdmittedTo) {
  const wire::Roster roster = with_editions(2);
  RosterCensus census(roster, kMostClients);
  const Instant start{1h};
  const wire::AskNextRoster newest = holding(roster, 2);
  for (uint64_t id = 1; id <= kMostClients; ++id) census.on_ask(node(id), newest, start);
  census.advance(start);
  EXPECT_TRUE(census.counts().complete);
  census.on_ask(node(0), holding(roster, 1), start);
  census.advance(start + 1s);
  EXPECT_THAT(census.counts().by_serial, ElementsAre(Pair(2, kMostClients)));
  EXPECT_FALSE(census.counts().complete);
  census.advance(start + 30s);
  EXPECT_TRUE(census.counts().complete);
}

}  // namespace
}  // namespace tessera::slowpath
