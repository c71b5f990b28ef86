// What a relay sees of a swarm's clients, which here get no further than their first greetings.
#include <set>

#include "support/scratch.h"
#include "swarm/stand_in.h"
#include "swarm/swarm.h"

namespace tessera::swarm {
namespace {

using Arrivals = std::vector<StandIn::Arrival>;

ClientSpec client_at(std::string_view address, LinkSpec link = {}) {
  return {.addresses = {*wire::parse_endpoint(address)}, .link = std::move(link)};
}

std::set<std::string> senders(const Arrivals& arrivals) {
  std::set<std::string> all;
  for (const auto& arrival : arrivals) all.insert(to_string(arrival.from));
  return all;
}

bool ends_in_join(const Arrivals& arrivals) {
  return !arrivals.empty() && wire::type_of(arrivals.back().bytes) == wire::Type::join;
}

// Waits until the swarm has lost a datagram on purpose.
void await_loss(Swarm& swarm) {
  while (swarm.counters().lost == 0) std::this_thread::sleep_for(1ms);
}

TEST(Paths, EveryClientHasAnEndpointOfItsOwnWhetherOrNotItSharesAnAddress) {
  for (const int addresses : {1, 7, 40}) {
    StandIn relay;
    swarm::Setup setup{.roster = relay.roster(), .threads = 2};
    for (int i = 0; i < 40; ++i) {
      setup.clients.push_back(client_at(fmt::format("127.1.{}.1", i % addresses)));
    }
    Swarm swarm(setup);
    swarm.start();
    std::set<std::string> expected;
    for (const wire::Endpoint& endpoint : swarm.endpoints()) expected.insert(to_string(endpoint));
    ASSERT_EQ(expected.size(), 40);
    EXPECT_EQ(senders(relay.listen([](const auto& got) { return senders(got).size() == 40; })),
              expected);
  }
}

TEST(Paths, AnAnswerTakesAtLeastTheRoundTrip) {
  StandIn relay;
  Swarm swarm({.roster = relay.roster(), .clients = {client_at("127.1.0.1", {.rtt = {120ms}})}});
  swarm.start();
  const auto hello = relay.take(1).at(0);
  const Instant answered = monotonic_now();
  relay.answer_hello(hello);
  const Arrivals arrivals = relay.listen(ends_in_join);
  ASSERT_TRUE(ends_in_join(arrivals));
  EXPECT_GE(arrivals.back().at - answered, 120ms);
}

TEST(Paths, NothingComesFromAJoinerOrOverAMissingPath) {
  StandIn relay;
  swarm::Setup setup{.roster = relay.roster(),
                     .clients = {client_at("127.1.0.1"), client_at("127.1.0.2", {.reachable = 0})}};
  setup.clients[0].joins_later = true;
  Swarm swarm(setup);
  swarm.start();
  await_loss(swarm);
  EXPECT_TRUE(relay.take(1, 20ms).empty());
  EXPECT_EQ(swarm.wait_for_admission(0s), 0);
  swarm.join(std::array<ClientId, 1>{0});
  EXPECT_THAT(to_string(relay.take(1).at(0).from), testing::StartsWith("127.1.0.1:"));
  EXPECT_EQ(swarm.wait_for_admission(0s), 1);
}

TEST(Paths, AFateHitsOnlyItsDirection) {
  StandIn relay;
  Swarm swarm({.roster = relay.roster(), .clients = {client_at("127.1.0.1")}});
  swarm.start();
  swarm.set_fates([](ClientId, uint32_t, Peer, Direction direction) {
    return direction == Direction::to_client ? Fate::drop : Fate::pass;
  });
  relay.answer_hello(relay.take(2).at(1));
  await_loss(swarm);
  EXPECT_EQ(wire::type_of(relay.take(1).at(0).bytes), wire::Type::hello);
  EXPECT_EQ(swarm.counters().clients.datagrams, 0);
}

TEST(Paths, ACutClientIsHeardAgainAfterwardsFromItsNewPort) {
  StandIn relay;
  Swarm swarm({.roster = relay.roster(), .clients = {client_at("127.1.0.1")}});
  swarm.start();
  const wire::Endpoint before = relay.take(1).at(0).from;
  const std::array<ClientId, 1> all{0};
  swarm.cut(all, Cut::drop);
  await_loss(swarm);
  relay.take(SIZE_MAX, 10ms);
  swarm.rebind(all);
  swarm.cut(all, Cut::none);
  const wire::Endpoint after = relay.take(1).at(0).from;
  EXPECT_NE(after.port, before.port);
  EXPECT_EQ(swarm.endpoints(), std::vector{after});
}

// The lag of a client's first datagram, which is due 1 ms after a turn that begins with `hold_up`.
Lag lag_behind(const std::function<void()>& hold_up) {
  struct Slow final : Middleman {
    Slow(wire::Outbox& its_link, std::function<void()> first)
        : link(its_link), once(std::move(first)) {}
    void send_train(const wire::Path& path, ByteView train, size_t stride) override {
      link.send_train(path, train, stride);
    }
    std::optional<ByteView> receive(const wire::Path& /*path*/, ByteView datagram,
                                    Instant /*now*/) override {
      return datagram;
    }
    Instant advance(Instant /*now*/) override {
      std::exchange(once, [] {})();
      return kNever;
    }
    wire::Outbox& link;
    std::function<void()> once;
  };
  StandIn relay;
  ClientSpec client = client_at("127.1.0.1", {.rtt = {2ms}});
  client.middleman = [&](wire::Outbox& link) { return std::make_unique<Slow>(link, hold_up); };
  Swarm swarm({.roster = relay.roster(), .clients = {client}});
  swarm.start();
  relay.take(1);
  return swarm.take_lag();
}

TEST(Lag, IsNotTheLabsOwnWhileAClientComputes) {
  const Lag lag = lag_behind([] {
    for (timespec used{}; used.tv_nsec < 300'000'000;)
      clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  });
  EXPECT_GE(lag.worst - lag.worst_own, 200ms);
}

TEST(Lag, IsTheLabsOwnWhileTheThreadIsKeptFromRunning) {
  EXPECT_GE(lag_behind([] { std::this_thread::sleep_for(300ms); }).worst_own, 290ms);
}

TEST(Paths, AnAddressOfAnotherHostIsRefused) {
  Swarm swarm({.roster = StandIn().roster(), .clients = {client_at("192.0.2.1")}});
  EXPECT_THAT([&] { swarm.start(); }, Refuses("192.0.2.1"));
}

}  // namespace
}  // namespace tessera::swarm
