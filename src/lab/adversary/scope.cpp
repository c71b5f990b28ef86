#include "adversary/scope.h"

#include <fstream>
#include <sstream>

#include "base/error.h"
#include "swarm/ports.h"

namespace tessera::adversary {
namespace {

constexpr size_t kIpv4Offset = 12;

void check_source(const wire::Endpoint& source) {
  if (!is_ipv4(source) || !swarm::is_local(source)) {
    throw InputError("an attack cannot send from {}: it is not an IPv4 address of this host",
                     to_string(source));
  }
}

std::string own_routes() {
  const std::ifstream file("/proc/thread-self/net/route");
  if (!file) throw_errno("reading this network namespace's routes");
  return (std::ostringstream() << file.rdbuf()).str();
}

}  // namespace

wire::Endpoint source_address(const Scope& scope, uint64_t index) {
  wire::Endpoint address = scope.first_source;
  const uint32_t first = ntohl(Reader(ByteView(address.address).last(4)).get<uint32_t>());
  const uint32_t chosen = htonl(first + index % scope.source_count);
  std::memcpy(address.address + kIpv4Offset, &chosen, sizeof chosen);
  return address;
}

wire::Endpoint target_address(const Scope& scope, size_t target) {
  const uint32_t relay = scope.relays[target];
  if (relay >= scope.roster->relays.size()) throw InputError("there is no relay {}", relay);
  const auto& addresses = scope.roster->relays[relay].addresses;
  if (!scope.addresses.empty()) return addresses.at(scope.addresses.at(target));
  const auto found = std::ranges::find_if(addresses, wire::is_ipv4);
  if (found == addresses.end()) throw InputError("relay {} has no IPv4 address", relay);
  return *found;
}

bool has_way_out(std::string_view routes) {
  std::istringstream lines{std::string(routes)};
  std::string line;
  std::getline(lines, line);  // the headings
  while (std::getline(lines, line)) {
    std::istringstream columns(line);
    std::string skipped;
    for (int i = 0; i < 7; ++i) columns >> skipped;
    uint32_t mask = 0;
    columns >> std::hex >> mask;
    // A VPN splits its default route in two; no private range is wider than a /8.
    if (std::popcount(mask) < 8) return true;
  }
  return false;
}

void check_enclosed(const Scope& scope, std::span<const wire::Endpoint> other_sources) {
  if (scope.relays.empty() || scope.source_count == 0) {
    throw InputError("an attack needs a relay and a source address");
  }
  if (scope.venue->is_virtual()) return;
  for (size_t target = 0; target < scope.relays.size(); ++target) {
    const wire::Endpoint address = target_address(scope, target);
    if (!is_loopback(address) && has_way_out(own_routes())) {
      throw InputError(
          "relay {} is not on loopback, and this network has a way out: attacks run "
          "only inside a rehearsal",
          to_string(address));
    }
  }
  check_source(source_address(scope, 0));
  check_source(source_address(scope, scope.source_count - 1));
  for (const wire::Endpoint& source : other_sources) check_source(source);
}

}  // namespace tessera::adversary
