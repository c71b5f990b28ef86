// Which of the relays' addresses are lost, by the clients' words.
#include "overview/network.h"
#include "overview/views/paths_view.h"

namespace tessera::overview {
namespace {

using Mark = wire::Reach::Mark;
using testing::ElementsAre;
using testing::IsEmpty;

class RelayPaths : public testing::Test {
 protected:
  RelayPaths() {
    net.give_addresses();
    for (wire::RelayId id = 0; id < Network::kRelays; ++id) net.start(id);
    net.add_nodes(200);
    net.run(30s);
    say(0, 200, Mark::reached);
  }

  // Of relay 2. They reach the others.
  void say(size_t first, size_t count, Mark mark, size_t step = 1, Duration ago = 5s) {
    wire::Reach reach{wire::Reach::digest_of(net.roster()), static_cast<uint32_t>(ago / 100ms)};
    for (size_t i = 0; i < Network::kRelays; ++i) reach.set_mark(i, i == 2 ? mark : Mark::reached);
    for (size_t i = 0; i < count; ++i)
      paths().on_reach(net.members.at(first + i * step).tag, reach, net.now);
  }
  // Relay 2 has a further front. Clients say `mark` of that relay's address.
  void run_with_front(FrontsNews::Front::State state, Mark mark, Duration time) {
    const FrontsNews news{{{.state = FrontsNews::Front::State::serving}, {.state = state}}};
    for (const Instant end = net.now + time; net.now < end; net.run(1s)) {
      net.relays[0]->on_fronts(2, news, net.now);
      say(0, 200, mark);
    }
  }
  Paths& paths() { return net.relays[0]->paths(); }
  Paths::Address second() { return paths().addresses(net.now).at(2); }
  Json lost() { return lost_prefixes_of(*net.relays[0], net.now); }

  Network net;
};

TEST_F(RelayPaths, ALossInSomeNetworksIsNamedAndNoOneClientDatesItBack) {
  say(0, 1, Mark::lost, 1, 24h);
  say(1, 11, Mark::lost);
  EXPECT_EQ(lost(), Json::parse(R"([{"relay": 2, "prefix": "198.18.2.0/24"}])"));
  EXPECT_EQ(second().reached_by, 188);
  EXPECT_EQ(second().networks.size(), 3);
  EXPECT_EQ(second().since, net.now - 5s);
  say(0, 12, Mark::reached);
  EXPECT_EQ(second().is_lost, false);
}

TEST_F(RelayPaths, ScatteredOrFewLossesAreNot) {
  say(0, 40, Mark::lost, 5);
  EXPECT_EQ(second().is_lost, false);
  say(0, 200, Mark::reached);
  say(0, 8, Mark::lost);
  EXPECT_EQ(second().is_lost, false);
}

TEST_F(RelayPaths, NorAreAFewLossesOfAnAddressThatIsSeldomTried) {
  net.add_nodes(400);
  net.run(10s);
  say(0, 600, Mark::untried);
  say(100, 20, Mark::reached);
  say(0, 4, Mark::lost);
  EXPECT_EQ(second().is_lost, false);
  say(0, 8, Mark::lost);
  EXPECT_EQ(second().is_lost, true);
}

TEST_F(RelayPaths, NothingIsKnownOfARelayThatIsDownOrJustBack) {
  net.relays[2].reset();
  net.run(5s);
  say(0, 200, Mark::lost);
  EXPECT_EQ(second().is_lost, std::nullopt);
  net.start(2);
  net.run(kSilence - 1s);
  EXPECT_EQ(second().is_lost, std::nullopt);
  net.run(3s);
  EXPECT_EQ(second().is_lost, true);
}

TEST_F(RelayPaths, NorOfAFrontThatIsAwayOrJustBack) {
  using State = FrontsNews::Front::State;
  for (const State away : {State::lost, State::draining}) {
    run_with_front(away, Mark::reached, 15s);
    run_with_front(away, Mark::lost, 1min);
    EXPECT_EQ(second().is_lost, std::nullopt);
    run_with_front(State::serving, Mark::lost, Paths::kLinger - 2s);
    EXPECT_EQ(second().is_lost, std::nullopt);
    run_with_front(State::serving, Mark::lost, 2s);
    EXPECT_EQ(second().is_lost, true);
  }
}

TEST_F(RelayPaths, NorWhileOnlySomeHaveFoundItAgain) {
  run_with_front(FrontsNews::Front::State::lost, Mark::lost, 30s);
  say(0, 50, Mark::reached);
  net.run(2s);
  EXPECT_EQ(second().is_lost, std::nullopt);
}

TEST_F(RelayPaths, AnAddressThatWasReachedWithoutALostFrontIsJudged) {
  run_with_front(FrontsNews::Front::State::lost, Mark::reached, 30s);
  run_with_front(FrontsNews::Front::State::lost, Mark::lost, 1s);
  EXPECT_EQ(second().is_lost, true);
}

TEST_F(RelayPaths, ClientsWithAnEarlierRosterHaveASayOnWhatIsStillListed) {
  auto next = std::make_shared<wire::Roster>(net.roster());
  next->relays[0].addresses.push_back(wire::parse_endpoint("198.19.0.1:8400").value());
  net.relays[0]->set_roster(next);
  say(0, 200, Mark::lost);
  EXPECT_EQ(lost(), Json::parse(R"([{"relay": 2, "prefix": "198.18.2.0/24"}])"));
  EXPECT_EQ(paths().addresses(net.now).at(1).is_lost, std::nullopt);
}

TEST_F(RelayPaths, OnlyClientsThatReachARelayUnderTheSameRosterHaveASay) {
  wire::Reach other{static_cast<uint16_t>(wire::Reach::digest_of(net.roster()) + 1)};
  other.set_mark(2, Mark::lost);
  for (const Member& member : net.members) paths().on_reach(member.tag, other, net.now);
  EXPECT_THAT(lost(), IsEmpty());
  say(0, 50, Mark::lost);
  net.set_route(0, 50, Said::neighbours);
  net.run(10s);
  EXPECT_EQ(second().is_lost, false);
}

TEST_F(RelayPaths, ALossStandsWhileTheHijackGrowsToAllAndNoOtherIsMadeUp) {
  say(0, 200, Mark::lost);
  net.run(15s);
  net.set_route(0, 200, std::nullopt);
  const Json named = lost();
  ASSERT_EQ(named.size(), 1);
  for (int i = 0; i < 30; ++i) {
    net.run(5s);
    ASSERT_EQ(lost(), named);
  }
  net.set_route(0, 200, Said::relay);
  net.run(10s);
  say(0, 200, Mark::reached);
  EXPECT_THAT(lost(), IsEmpty());
}

TEST_F(RelayPaths, NotSoOneThatClientsSawJustAsTheyWereCutOff) {
  say(0, 200, Mark::lost, 1, 2s);
  net.set_route(0, 200, std::nullopt);
  net.run(30s);
  EXPECT_THAT(lost(), IsEmpty());
}

TEST_F(RelayPaths, ClientsOnOneWayPathsShowAllToBeLost) {
  net.set_route(0, 100, Said::one_way);
  net.run(30s);
  EXPECT_EQ(lost().size(), Network::kRelays);
}

TEST_F(RelayPaths, AnUnchangedWordIsPassedOnOnlyNowAndThen) {
  const wire::Reach reach{wire::Reach::digest_of(net.roster())};
  const auto tell = [&](Duration after) {
    return paths().on_reach(net.members[0].tag, reach, net.now + after);
  };
  EXPECT_THAT((std::vector{tell(0s), tell(Paths::kRepeat - 1s), tell(Paths::kRepeat)}),
              ElementsAre(true, false, true));
}

}  // namespace
}  // namespace tessera::overview
