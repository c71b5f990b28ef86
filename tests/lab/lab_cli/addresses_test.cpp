#include <set>

#include "lab_cli/client_addresses.h"
#include "scenario/text.h"

namespace tessera::lab {
namespace {

TEST(ClientAddresses, MirrorTheRoutingModelWhereClientsServe) {
  const scenario::Plan plan = scenario::plan_of(R"(relays = 2
      nodes = 3000
      pool_class = [{count = 10, hidden_addresses = 2}]
      client_class = [{share = 0.9, serving_percent = 30}, {share = 0.1, clients_per_address = 10}]
      block = [{at_s = 0}])");
  const ClientAddresses addresses(plan);
  std::map<std::string, std::set<std::string>> hosts;  // By /24.
  std::vector<routing::Asn> ases;
  ases.reserve(plan.clients.size());
  for (const scenario::PlannedClient& client : plan.clients) ases.push_back(client.as);
  for (const scenario::PlannedClient& client : plan.clients) {
    for (const scenario::Whereabouts& hidden : client.hidden) ases.push_back(hidden.as);
  }
  for (size_t id = 0; id < ases.size(); ++id) {
    const std::string address = to_string(addresses.by_client[id]);
    const std::string network = address.substr(0, address.rfind('.'));
    hosts[network].insert(address);
    ASSERT_THAT(addresses.prefix_to_as,
                testing::HasSubstr(fmt::format("{}.0\t24\t{}\n", network, ases[id])));
  }
  size_t distinct = 0;
  for (const auto& [network, inside] : hosts) {
    EXPECT_LE(inside.size(), 3);
    distinct += inside.size();
  }
  EXPECT_EQ(distinct, 2700 + 30 + 10 + 20);
  EXPECT_EQ(std::ranges::count(addresses.prefix_to_as, '\n'), hosts.size());
}

}  // namespace
}  // namespace tessera::lab
