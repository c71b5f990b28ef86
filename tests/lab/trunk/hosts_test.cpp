#include "trunk/hosts.h"

#include <gmock/gmock.h>

#include <set>

#include "base/error.h"
#include "support/scratch.h"
#include "trunk/switchboard.h"

namespace tessera::trunk {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

Hosts hosts_in(std::string_view list) {
  const Scratch folder;
  return read_hosts(folder.write("hosts.toml", fmt::format("host = [{}]", list)));
}

TEST(HostsFile, RelaysAndClientsAreDealtInTurn) {
  const Hosts hosts =
      hosts_in(R"({address = "a:1", plays = []}, {address = "b:1", plays = "relays"},
      {address = "b:2", plays = ["clients", "relays"]}, {address = "[::1]:3", plays = "clients"})");
  EXPECT_THAT((std::array{hosts.part_of_relay(0), hosts.part_of_relay(1), hosts.part_of_relay(2),
                          hosts.part_of_client(0), hosts.part_of_client(7)}),
              testing::ElementsAre(1, 2, 1, 2, 3));
  EXPECT_EQ(hosts.name(3), "part 3 ([::1]:3)");
}

TEST(HostsFile, ABadFileIsRefusedWithItsReason) {
  for (const auto& [list, reason] : std::initializer_list<std::pair<const char*, const char*>>{
           {"", "must play"},
           {R"({address = "a:1", plays = "relays"})", "must play"},
           {R"({address = "a", plays = "relays"})", "HOST:PORT"},
           {R"({address = "a:0", plays = "relays"})", "HOST:PORT"},
           {R"({address = "a:1"})", "plays"},
           {R"({address = "a:1", plays = "pools"})", "clients"},
           {R"({address = "a:1", plays = ["relays", "relays"]})", "twice"},
           {R"({address = "a:1", plays = "relays"}, {address = "a:1", plays = []})", "earlier"}}) {
    const auto read = [text = list] { hosts_in(text); };
    EXPECT_THAT(read, ThrowsMessage<InputError>(HasSubstr(reason))) << list;
  }
}

swarm::Setup servers_behind_one_address(size_t count) {
  swarm::Setup setup{.roster = std::make_shared<wire::Roster>()};
  setup.clients.assign(
      count, {.addresses = {wire::parse_endpoint("10.64.0.1").value()}, .serves_mbit = 1});
  return setup;
}

TEST(Switchboard, EachPortIsOneClientsAndEveryGatewayHasSome) {
  swarm::Setup setup = servers_behind_one_address(3'000);
  const Switchboard board({{{}, {}}, {0}, {0, 1}}, 1, setup, 2);
  EXPECT_EQ(board.lines().size(), 3'000U * 4);
  std::set<uint32_t> gateways;
  for (swarm::ClientId id = 0; const swarm::ClientSpec& client : setup.clients) {
    EXPECT_EQ(client.elsewhere, id % 2 == 0);
    for (const wire::Endpoint& port : client.fixed_ports) {
      EXPECT_EQ(board.lines().at(port).client, id);
      gateways.insert(board.lines().at(port).gateway);
    }
    ++id;
  }
  EXPECT_EQ(gateways.size(), board.gateways());
}

TEST(Switchboard, TooManyBehindOneAddressAreRefused) {
  swarm::Setup setup = servers_behind_one_address(12'000);
  EXPECT_THAT([&] { Switchboard({}, 0, setup, 0); },
              ThrowsMessage<InputError>(HasSubstr("behind one address")));
}

}  // namespace
}  // namespace tessera::trunk
