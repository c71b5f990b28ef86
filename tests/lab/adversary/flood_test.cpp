#include <set>

#include "adversary/scope.h"
#include "support/scratch.h"
#include "swarm/ports.h"
#include "swarm/stand_in.h"

namespace tessera::adversary {
namespace {

Scope scope_of(const StandIn& relay) {
  return {.roster = relay.roster(),
          .relays = {0},
          .first_source = *wire::parse_endpoint("127.9.0.0"),
          .source_count = 1 << 16};
}

TEST(Flood, SendsWellFormedHellosAndRequestsAndGarbageFromItsOwnRange) {
  StandIn relay;
  const auto attack = flood(scope_of(relay), {FloodKind::mixed, 20'000});
  int hellos = 0;
  int requests = 0;
  int garbage = 0;
  std::set<std::string> sources;
  for (const auto& arrival : relay.take(4000)) {
    ASSERT_THAT(to_string(arrival.from), testing::StartsWith("127.9."));
    sources.insert(to_string(arrival.from));
    if (arrival.bytes.size() == 64) {
      ++garbage;
    } else if (wire::type_of(arrival.bytes) == wire::Type::hello) {
      hellos += wire::parse<wire::Hello>(wire::unsealed_payload(arrival.bytes)) ? 1 : 0;
    } else {
      requests += wire::parse<wire::Request>(wire::Sealed::split(arrival.bytes)->payload) ? 1 : 0;
    }
  }
  EXPECT_GE(hellos + requests + garbage, 4000);
  EXPECT_GT(std::min({hellos, requests, garbage}), 0);
  EXPECT_GT(sources.size(), 50);
}

TEST(Flood, WithTrainsOfOneEachDatagramHasItsOwnSource) {
  StandIn relay;
  const auto attack = flood(scope_of(relay), {.packets_per_s = 2000, .train = 1});
  std::set<std::string> sources;
  for (const auto& arrival : relay.take(100)) sources.insert(to_string(arrival.from));
  EXPECT_GE(sources.size(), 90);
}

TEST(Flood, NeverExceedsItsRate) {
  StandIn relay;
  const Instant began = monotonic_now();
  const auto attack = flood(scope_of(relay), {FloodKind::garbage, 10'000});
  ASSERT_GE(relay.take(2000).size(), 2000);
  const auto sent = static_cast<double>(attack->tally().sent);
  EXPECT_LE(sent, 10'000 * to_seconds(monotonic_now() - began) + 64);
}

TEST(Flood, SpoofsAClientWhoStillGetsTheReplies) {
  StandIn relay;
  swarm::PacketPool pool;
  swarm::SocketPorts ports(pool, std::nullopt);
  const wire::Endpoint client = ports.open(*wire::parse_endpoint("127.1.2.3"), 5, 0).endpoint;
  const auto attack = flood(scope_of(relay), {FloodKind::hello, 1000, {client}});
  const auto hello = relay.take(1).at(0);
  ASSERT_EQ(hello.from, client);
  relay.answer_hello(hello);
  std::optional<uint32_t> owner;
  while (!owner) ports.drain([&](swarm::Packet* packet) { owner = packet->owner; });
  EXPECT_EQ(owner, 5);
}

// Only the check is called: nothing is sent.
TEST(Scope, RefusesSourcesOfOtherHosts) {
  const StandIn relay;
  Scope scope = scope_of(relay);
  const std::array foreign{*wire::parse_endpoint("192.0.2.1:9")};
  EXPECT_THAT([&] { check_enclosed(scope, foreign); }, Refuses("192.0.2.1"));
  scope.first_source = foreign[0];
  EXPECT_THAT([&] { check_enclosed(scope); }, Refuses("192.0.2.1"));
}

TEST(Scope, KnowsARouteToTheInternet) {
  const std::string inside =
      "Iface\tDestination\tGateway\tFlags\tRefCnt\tUse\tMetric\tMask\tMTU\tWindow\tIRTT\n"
      "v0\t0000000A\t00000000\t0001\t0\t0\t0\t00FFFFFF\t0\t0\t0\n";
  EXPECT_FALSE(has_way_out(inside));
  EXPECT_TRUE(has_way_out(inside + "e0\t00000000\t0100000A\t0003\t0\t0\t0\t00000000\t0\t0\t0\n"));
  EXPECT_TRUE(has_way_out(inside + "t0\t00000080\t0100000A\t0003\t0\t0\t0\t00000080\t0\t0\t0\n"));
}

}  // namespace
}  // namespace tessera::adversary
