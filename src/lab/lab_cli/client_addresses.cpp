#include "lab_cli/client_addresses.h"

#include <set>

#include "base/error.h"
#include "lab_cli/network.h"

namespace tessera::lab {
namespace {

constexpr uint32_t kUsualHosts = 3;

// The clients that own an address, by AS and prefix.
using Owners = std::map<std::pair<routing::Asn, uint32_t>, std::vector<uint32_t>>;

size_t networks_needed(const Owners& owners, uint32_t hosts) {
  size_t networks = 0;
  for (const auto& [prefix, clients] : owners) networks += (clients.size() + hosts - 1) / hosts;
  return networks;
}

std::string pfx2as_line(const wire::Endpoint& host, routing::Asn as) {
  const std::string text = to_string(host);
  return fmt::format("{}.0\t24\t{}\n", text.substr(0, text.rfind('.')), as);
}

// The silent servers' /24s are in the three fullest ASes, by turns.
std::string silent_networks(const scenario::Plan& plan) {
  std::map<routing::Asn, size_t> counts;
  for (const scenario::PlannedClient& client : plan.clients) ++counts[client.as];
  std::vector<std::pair<size_t, routing::Asn>> fullest;
  fullest.reserve(counts.size());
  for (const auto& [as, count] : counts) fullest.emplace_back(count, as);
  std::ranges::sort(fullest, std::greater{});
  fullest.resize(std::min<size_t>(fullest.size(), 3));
  std::string lines;
  for (uint32_t network = 0; network * 256 < plan.scenario.silent_servers; ++network) {
    lines +=
        pfx2as_line(silent_server_address(network * 256), fullest[network % fullest.size()].second);
  }
  return lines;
}

}  // namespace

ClientAddresses::ClientAddresses(const scenario::Plan& plan) {
  Owners owners;
  std::set<routing::Asn> ases;
  for (uint32_t id = 0; const scenario::PlannedClient& client : plan.clients) {
    by_client.push_back(public_address(client.address_owner));
    if (client.address_owner == id) owners[{client.as, client.prefix}].push_back(id);
    ases.insert(client.as);
    ++id;
  }
  for (const scenario::PlannedClient& client : plan.clients) {
    for (const auto [as, prefix] : client.hidden) {
      owners[{as, prefix}].push_back(by_client.size());
      by_client.push_back(public_address(by_client.size()));
      ases.insert(as);
    }
  }
  if (!plan.anyone_serves()) return;

  prefix_to_as = silent_networks(plan);
  uint32_t hosts = kUsualHosts;
  while (networks_needed(owners, hosts) > kPublicNetworks) {
    if (++hosts <= kHostsPerNetwork) continue;
    throw InputError("the clients are in {} prefixes, and need more than the lab's {} /24s",
                     owners.size(), kPublicNetworks);
  }
  const size_t gap = (kPublicNetworks - networks_needed(owners, hosts)) / ases.size();
  routing::Asn last_as = *ases.begin();
  uint32_t network = 0;
  for (const auto& [prefix, clients] : owners) {
    if (std::exchange(last_as, prefix.first) != prefix.first) network += gap;
    for (size_t first = 0; first < clients.size(); first += hosts, ++network) {
      prefix_to_as += pfx2as_line(public_address(network, 0), prefix.first);
      for (uint32_t host = 0; host < hosts && first + host < clients.size(); ++host) {
        by_client[clients[first + host]] = public_address(network, host);
      }
    }
  }
  for (size_t id = 0; id < plan.clients.size(); ++id)
    by_client[id] = by_client[plan.clients[id].address_owner];
}

}  // namespace tessera::lab
