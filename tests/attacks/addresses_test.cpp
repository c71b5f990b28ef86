// Who may learn an address or have traffic sent to it, and what spare ones cost and gain.
#include "chain_story.h"

namespace tessera::sim {
namespace {

// A host that takes no part, and keeps what it is sent.
struct Bystander {
  Bystander(World& world, const wire::Endpoint& its_address) : address(its_address) {
    world.network.bind(world.network.add_host("bystander", {}), address,
                       [this](const Packet& packet) { received.push_back(packet); });
  }

  wire::Endpoint address;
  std::vector<Packet> received;
};

class Addresses : public ChainStory {
 protected:
  // The IPv6 world's addresses are public ones.
  Addresses() : ChainStory(2, {.ipv6 = true, .block_bytes = kBlockBytes}) {}

  ClientHost& hidden = world.add_client({.pool_key = 1, .addresses = 2});
};

TEST_F(Addresses, APoolNeverSendsToANeighbourFromItsSecond) {
  std::array<size_t, 2> sent{};
  const auto watch =
      apply({{only(hidden.host()), world.client_hosts(), Harm::none, [&](Packet& packet) {
                ++sent.at(packet.source == hidden.locals().front() ? 0 : 1);
                return true;
              }}});
  auto attack = hijack();
  const Block& block = mine();
  hidden.submit(block);
  EXPECT_TRUE(arrives(block, 5s));

  // Not even when the first leads nowhere.
  const auto first_taken =
      apply({{only(hidden.host()), ~Hosts{}, Harm::impairs,
              [&](Packet& packet) { return packet.source != hidden.locals().front(); }}});
  hidden.submit(mine());
  world.run_for(10s);
  attack.lift();
  world.run_for(30s);
  EXPECT_GT(sent[0], 0U);
  EXPECT_EQ(sent[1], 0U);
}

TEST_F(Addresses, APrivateOneIsSkippedInAPublicRelaysList) {
  Bystander at_home(world, *wire::parse_endpoint("[fd00::1]:8400"));
  Bystander abroad(world, world.new_endpoint());
  Forger forger(world);
  const auto lie = apply({{relays(), only(node.host()), Harm::none, [&](Packet& packet) {
                             if (auto list = sealed_message<wire::NeighbourList>(packet)) {
                               list->near = {at_home.address};
                               list->far = {at_home.address, abroad.address};
                               forger.reseal(packet, wire::Type::neighbour_list, encoded(*list));
                             }
                             return true;
                           }}});
  world.run_for(30s);
  EXPECT_THAT(at_home.received, testing::IsEmpty());
  EXPECT_FALSE(abroad.received.empty());
}

TEST_F(Addresses, NobodyCanMakeARelaySendToAnAddressThatHasNotAsked) {
  Bystander victim(world, world.new_endpoint());
  Puppet liar(world);
  std::vector<uint64_t> answers{0, 1};
  const auto watch = apply(
      {{relays(), only(liar.host()) | only(servers[0]->host()), Harm::none, [&](Packet& packet) {
          const auto challenge = sealed_message<wire::Challenge>(packet);
          if (challenge && answers.size() < 8) answers.push_back(challenge->answer);
          return true;
        }}});
  // It tries the answers that are good for its own port, and for an honest server's.
  for (int round = 0; round < 10; ++round) {
    for (const RelayHost& relay : world.relays) {
      liar.send(relay.id(), wire::Enlist{*wire::parse_endpoint("[::]:8400"), 200});
      for (const uint64_t answer : std::vector(answers))
        liar.send(relay.id(), wire::Enlist{victim.address, 200, answer});
    }
    world.run_for(500ms);
  }
  world.run_for(30s);
  EXPECT_GT(answers.size(), 2U);
  EXPECT_THAT(victim.received, testing::IsEmpty());
}

TEST_F(Addresses, AServerKnowsWhenNoRelayReachesItsPort) {
  const ClientHost& server = *servers[0];
  const auto listed_at = [&] {
    return server.client().serving(server.clock.now()).value().listed_at;
  };
  world.run_for(2s);
  EXPECT_FALSE(world.run_until([&] { return listed_at() != world.relays.size(); }, 120s));
  auto closed = apply({{relays(), only(server.host()), Harm::impairs, [&](Packet& packet) {
                          return packet.destination != server.serving_port();
                        }}});
  EXPECT_TRUE(world.run_until([&] { return listed_at() == 0; }, wire::kListingLife));
  closed.lift();
  EXPECT_TRUE(world.run_until([&] { return listed_at() == world.relays.size(); }, 32s));
}

size_t polls_in_a_minute(size_t addresses) {
  World world({.addresses_per_relay = addresses});
  const ClientHost& node = world.add_client();
  world.start_all();
  world.run_for(20s);
  size_t polls = 0;
  world.network.add_tap({only(node.host()), world.relay_hosts(), Harm::none, [&](Packet& packet) {
                           polls += wire::type_of(packet.bytes) == wire::Type::poll;
                           return true;
                         }});
  world.run_for(60s);
  return polls;
}

TEST(SpareAddressCost, EightTakeLittleMorePollingThanOne) {
  const size_t one = polls_in_a_minute(1);
  EXPECT_GE(one, 60U);
  EXPECT_LE(polls_in_a_minute(8), one * 5 / 4);
}

class SpareAddresses : public Story, public testing::WithParamInterface<size_t> {
 protected:
  SpareAddresses() : Story({.addresses_per_relay = 8, .block_bytes = kBlockBytes}) {
    for (const RelayHost& relay : world.relays)
      world.network.link(node.host(), relay.host()).delay = 100ms;
  }
};

TEST_P(SpareAddresses, AClientIsBackWithinTwoSecondsOfLosingAllButOne) {
  world.run_for(10s + GetParam() * 125ms);
  const auto attack = apply({take_addresses_but(world, GetParam())});
  bool answered = false;
  const auto watch =
      apply({{relays(), only(node.host()), Harm::none, [&](Packet& packet) {
                answered |=
                    wire::type_of(packet.bytes) == wire::Type::poll_reply &&
                    packet.source == world.roster->relays[packet.from].addresses[GetParam()];
                return true;
              }}});
  EXPECT_TRUE(world.run_until([&] { return answered; }, kSpareAddressTime - 100ms));
  publish(mine());
  EXPECT_FALSE(world.run_until([&] { return node.status() != Status::fresh; }, 10s));
}
INSTANTIATE_TEST_SUITE_P(WhicheverIsLeft, SpareAddresses, testing::Range<size_t>(0, 8));

class HalfJoined : public Story, public testing::WithParamInterface<size_t> {
 protected:
  HalfJoined() : Story({.relays = 1, .addresses_per_relay = 8}) {}
};

TEST_P(HalfJoined, ClientLeavesTheAddressOfItsCookieWhenThatIsTaken) {
  node.stop(false);
  node.start();
  world.run_for(1ms);
  const auto attack = apply({take_addresses_but(world, GetParam())});
  EXPECT_TRUE(becomes(node, Status::fresh, 5s));
}
INSTANTIATE_TEST_SUITE_P(ButOne, HalfJoined, testing::Values(0, 3, 7));

}  // namespace
}  // namespace tessera::sim
