#include "lab_cli/network.h"

#include <unistd.h>

#include <fstream>
#include <future>
#include <sstream>

#include "base/error.h"
#include "model/impairments.h"

namespace tessera::lab {
namespace {

constexpr uint16_t kClientPort = 8400;
constexpr uint16_t kMeshPort = 8401;
constexpr uint16_t kMonitorPort = 8402;
constexpr uint16_t kFeedPort = 8403;
constexpr uint16_t kSecondClientPort = 8404;
constexpr uint32_t kFeedPrefix = 32;
constexpr uint32_t kRangeSize = 1 << 22;
constexpr uint32_t kPublicRange = 1 * kRangeSize;
constexpr uint32_t kFurtherRange = 2 * kRangeSize;
constexpr uint32_t kSilentRange = 63 << 16;
constexpr uint32_t kAttackRange = 3 * kRangeSize;

// The port's bucket holds a millisecond of its rate, and at least a few packets.
constexpr double kBurstSeconds = 0.001;
constexpr double kLeastBurstBytes = 8'000;
constexpr int kPortQueueMs = 100;

// An address in 10.0.0.0/8.
wire::Endpoint address(uint32_t host, uint16_t port = 0) {
  return *wire::parse_endpoint(
      fmt::format("10.{}.{}.{}:{}", host >> 16, host >> 8 & 0xff, host & 0xff, port));
}

wire::Endpoint scattered(uint32_t range, uint32_t number) {
  constexpr uint32_t kPrefixes = kRangeSize / 256;
  return address(range + number % kPrefixes * 256 + 1 + number / kPrefixes % 254);
}

// With `router`, the other end of the machine's link.
std::string host_of(const scenario::Scenario& scenario, uint32_t machine, uint32_t prefix = 0,
                    bool router = false) {
  return fmt::format("10.{}.{}.{}", prefix, scenario.relay_of(machine),
                     4 * scenario.front_of(machine) + (router ? 1 : 2));
}

// A client takes the second of two addresses for a spare, so two fronts are listed twice.
std::vector<wire::Endpoint> addresses_of(const scenario::Scenario& scenario, uint32_t relay,
                                         scenario::RelaySet fronts) {
  std::vector<wire::Endpoint> addresses;
  for (const uint16_t port : {kClientPort, kSecondClientPort}) {
    for (const uint32_t front : scenario::members(fronts)) {
      for (uint32_t prefix = 0; prefix < scenario.prefixes_per_relay; ++prefix) {
        const std::string host = host_of(scenario, scenario.machine_of(relay, front), prefix);
        addresses.push_back(wire::parse_endpoint(fmt::format("{}:{}", host, port)).value());
      }
    }
    if (scenario.fronts_per_relay != 2 || scenario.prefixes_per_relay > 1) break;
  }
  return addresses;
}

swarm::NetworkNamespace make_machine(const scenario::Scenario& scenario, uint32_t machine) {
  const uint32_t relay = scenario.relay_of(machine);
  const bool policed = scenario.relay_port_packets_per_s[relay] > 0;
  std::string commands = fmt::format(
      "ip link set lo up\n"
      "ip link add port numrxqueues 4 type veth peer name {}{} numtxqueues 4 netns {}\n"
      "ip address add {}/30 dev port\n"
      "ip link set port up\n"
      "ip route add 10.0.0.0/8 via {}\n",
      policed ? "back" : "relay", machine, getpid(), host_of(scenario, machine),
      host_of(scenario, machine, 0, true));
  if (policed) commands += "ip link set port gso_max_segs 1\n";
  for (uint32_t prefix = 1; prefix < scenario.prefixes_per_relay; ++prefix)
    commands += fmt::format("ip address add {}/32 dev port\n", host_of(scenario, machine, prefix));
  if (scenario.fronts_per_relay > 1) {
    commands += fmt::format(
        "ip link add feed type veth peer name feed{} netns {}\n"
        "ip address add {}/30 dev feed\n"
        "ip link set feed up\n"
        "ip route add 10.{}.0.0/16 via {}\n",
        machine, getpid(), host_of(scenario, machine, kFeedPrefix), kFeedPrefix,
        host_of(scenario, machine, kFeedPrefix, true));
  }
  if (const double mbit = scenario.relay_port_mbit[relay]; mbit > 0) {
    // tbf does not see Ethernet's checksum, preamble and gap, and adds its overhead once for a
    // whole train. So the rate allows for them in full datagrams, and the overhead in small ones.
    const double bytes_per_s = mbit * 1e6 / 8 * 1242 / (1242 + 24);
    commands += fmt::format(
        "tc qdisc add dev port root tbf rate {:.0f}bit overhead 22 burst {:.0f} latency {}ms\n",
        bytes_per_s * 8, std::max(bytes_per_s * kBurstSeconds, kLeastBurstBytes), kPortQueueMs);
  }
  return swarm::NetworkNamespace::make(commands);
}

// Only UDP counts, so that the lab can still read the relay's metrics.
std::string police(uint32_t relay, double packets_per_s) {
  return fmt::format(R"(ip link add relay{0} gso_max_segs 1 type veth peer name front{0}
ip link set front{0} up
ip link set back{0} up
nft -f - <<END
table netdev relay{0} {{
  limit port {{ rate over {1:.0f}/second burst {2:.0f} packets; }}
  chain inward {{
    type filter hook ingress device front{0} priority 0
    meta l4proto udp limit name port drop
    fwd to back{0}
  }}
  chain outward {{
    type filter hook ingress device back{0} priority 0
    meta l4proto udp limit name port drop
    fwd to front{0}
  }}
}}
END
)",
                     relay, packets_per_s, model::port_burst_packets(packets_per_s));
}

// 0 if /proc/net/dev has no such interface.
uint64_t packets_received(std::ifstream interfaces, std::string_view name) {
  uint64_t bytes = 0;
  uint64_t packets = 0;
  for (std::string word; interfaces >> word && word != fmt::format("{}:", name);) {
  }
  interfaces >> bytes >> packets;
  return packets;
}

}  // namespace

std::vector<wire::Endpoint> relay_addresses(const scenario::Scenario& scenario, uint32_t relay) {
  return addresses_of(scenario, relay, scenario::all_of(scenario.fronts_per_relay));
}
std::vector<wire::Endpoint> front_addresses(const scenario::Scenario& scenario, uint32_t machine) {
  return addresses_of(scenario, scenario.relay_of(machine),
                      scenario::only(scenario.front_of(machine)));
}
wire::Endpoint feed_address(uint32_t relay) {
  return address((kFeedPrefix * 256 + relay) * 256 + 2, kFeedPort);
}
wire::Endpoint monitor_address(uint32_t relay) { return address(relay * 256 + 2, kMonitorPort); }
wire::Endpoint mesh_listen_address(uint32_t relay) { return address(relay * 256 + 2, kMeshPort); }
wire::Endpoint mesh_roster_address(uint32_t relay) { return address(relay * 256 + 1, kMeshPort); }
wire::Endpoint public_address(uint32_t number) { return scattered(kPublicRange, number); }
wire::Endpoint public_address(uint32_t network, uint32_t host) {
  return address(kPublicRange + network * 256 + 1 + host);
}
wire::Endpoint further_address(uint32_t number) { return scattered(kFurtherRange, number); }
wire::Endpoint silent_server_address(uint32_t number) { return address(kSilentRange + number); }
wire::Endpoint attack_address(size_t attack) {
  return address(kAttackRange + attack * kAddressesPerAttack % kRangeSize);
}

Network::Network(const scenario::Scenario& scenario, scenario::RelaySet here) : here_(here) {
  std::map<uint32_t, std::future<swarm::NetworkNamespace>> spaces;
  std::string commands =
      "ip link set lo up\n"
      "ip route add local 10.63.0.0/16 dev lo\n"
      "ip route add local 10.64.0.0/10 dev lo\n"
      "ip route add local 10.128.0.0/9 dev lo\n";
  if (scenario.fronts_per_relay > 1) commands += "echo 1 >/proc/sys/net/ipv4/ip_forward\n";
  for (uint32_t machine = 0; machine < scenario.machines(); ++machine) {
    if (!scenario::has(here, scenario.relay_of(machine))) {
      commands += fmt::format("ip address add {}/32 dev lo\n", host_of(scenario, machine, 0, true));
      continue;
    }
    spaces[machine] = std::async(std::launch::async, make_machine, std::cref(scenario), machine);
    const double limit = scenario.relay_port_packets_per_s[scenario.relay_of(machine)];
    if (limit > 0) commands += police(machine, limit);
    const auto join = [&](std::string_view link, uint32_t prefix) {
      commands += fmt::format("ip address add {0}/30 dev {1}{2}\nip link set {1}{2} up\n",
                              host_of(scenario, machine, prefix, true), link, machine);
    };
    join("relay", 0);
    if (scenario.fronts_per_relay > 1) join("feed", kFeedPrefix);
    for (uint32_t prefix = 1; prefix < scenario.prefixes_per_relay; ++prefix) {
      commands += fmt::format("ip route add {} via {}\n", host_of(scenario, machine, prefix),
                              host_of(scenario, machine));
    }
  }
  for (auto& [machine, space] : spaces) machines_.emplace(machine, space.get());
  swarm::shell(commands);
}

void Network::at_machine(uint32_t machine, const std::function<void()>& work) const {
  machines_.at(machine).visit(work);
}

void Network::cut_feed(uint32_t machine, bool cut) {
  swarm::shell(fmt::format("ip link set feed{} {}", machine, cut ? "down" : "up"));
}

uint64_t Network::datagrams_arrived(uint32_t machine) const {
  std::ifstream counters;
  std::ifstream interfaces;
  at_machine(machine, [&] {
    counters.open("/proc/thread-self/net/snmp");
    interfaces.open("/proc/thread-self/net/dev");
  });
  // UDP does not see what XDP or a limit on packets drops, and the port counts a train as one.
  const uint64_t packets = std::max(packets_received(std::move(interfaces), "port"),
                                    packets_received(std::ifstream("/proc/thread-self/net/dev"),
                                                     fmt::format("front{}", machine)));
  // The heading, "Udp: InDatagrams NoPorts InErrors ...", is followed by the numbers.
  for (std::string line; std::getline(counters, line);) {
    std::string label;
    uint64_t read = 0;
    uint64_t unwanted = 0;
    uint64_t dropped = 0;
    if (std::istringstream(line) >> label >> read >> unwanted >> dropped && label == "Udp:") {
      return std::max(read + unwanted + dropped, packets);
    }
  }
  throw InputError("the kernel has no UDP counters in /proc/net/snmp");
}

}  // namespace tessera::lab
