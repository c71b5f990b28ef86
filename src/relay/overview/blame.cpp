#include "overview/blame.h"

namespace tessera::overview {
namespace {

uint64_t bit_of(wire::RelayId relay) { return uint64_t{1} << relay; }
bool is_ipv4(wire::Network network) { return (network & wire::kIpv4Network) != 0; }

Cause cause_of(bool relays, bool clients) {
  if (relays) return clients ? Cause::both : Cause::relay_prefixes;
  return clients ? Cause::client_prefixes : Cause::unknown;
}

// The clients of one prefix.
struct Votes {
  uint32_t clients = 0;
  uint32_t unanswered = 0;
  uint32_t unreaching = 0;

  bool blame_relays() const { return 2 * unreaching > clients; }
  bool blame_clients() const { return 2 * unanswered > clients; }
};

// The clients of one address family.
struct Family {
  uint32_t unknown = 0;
  std::array<uint32_t, wire::kMaxRelays> by_relay{};  // those that cannot reach it
};

}  // namespace

bool Blame::on_call(const wire::Call& call, wire::RelayId relay, Instant at) {
  if (!census_.has(call.tag)) return false;
  Calls& calls = calls_[call.tag];
  if (at >= calls.turned + kSilence) {
    calls.reached_before = std::exchange(calls.reached, 0);
    calls.turned = at;
  }
  calls.called = call.relays;
  calls.reached |= bit_of(relay);
  calls.last = std::max(calls.last, at);
  return true;
}

void Blame::advance(Instant now) {
  erase_if(calls_, [&](const auto& each) { return now >= each.second.last + kSilence; });
}

Blame::Evidence Blame::evidence_of(const Client& client, uint64_t watching, Instant now) const {
  const auto found = calls_.find(client.tag);
  const bool is_one_way = route_of(client, now) == Route::one_way;
  if (found == calls_.end() || found->second.last <= client.direct)
    return {.unreached = is_one_way ? watching : 0};
  const Calls& calls = found->second;
  return {true, watching & calls.called & ~(calls.reached | calls.reached_before)};
}

std::vector<Prefix> Blame::prefixes_of(const wire::RosterRelay& relay,
                                       const Causes& earlier) const {
  std::vector<Prefix> prefixes;
  for (const Causes::RelayPrefix& named : earlier.relay_prefixes) {
    if (named.relay == relay.id) prefixes.push_back(named.prefix);
  }
  std::array<bool, 2> is_named{};
  for (const Prefix& prefix : prefixes) is_named.at(is_ipv4(prefix.first) ? 1 : 0) = true;
  for (const wire::Endpoint& address : relay.addresses) {
    const wire::Network network = wire::network_of(address);
    if (!is_named.at(is_ipv4(network) ? 1 : 0)) prefixes.push_back(census_.prefix_of(network));
  }
  return prefixes;
}

void Blame::assign(Extent& extent, std::span<const Client* const> members, Instant now) const {
  uint64_t watching = 0;
  for (const auto& [id, relay] : witnesses_.relays()) {
    if (relay.watching_since <= now - kOverdue) watching |= bit_of(id);
  }
  boost::unordered_flat_map<uint64_t, Votes> votes;
  std::vector<Evidence> evidence;
  for (const Client* client : members) {
    const auto [unanswered, unreached] = evidence.emplace_back(evidence_of(*client, watching, now));
    Votes& its = votes[client->prefix.key()];
    ++its.clients;
    its.unanswered += unanswered ? 1 : 0;
    its.unreaching += unreached != 0 ? 1 : 0;
  }
  for (Group& group : extent.groups) {
    const Votes& its = votes[group.prefix.key()];
    group.cause.value = cause_of(its.blame_relays(), its.blame_clients());
  }

  std::array<Family, 2> families;
  size_t unanswered = 0;
  for (size_t i = 0; i < members.size(); ++i) {
    const Votes& its = votes[members[i]->prefix.key()];
    Family& family = families.at(is_ipv4(members[i]->network) ? 1 : 0);
    unanswered += its.blame_clients() ? 1 : 0;
    family.unknown += its.blame_relays() || its.blame_clients() ? 0 : 1;
    if (!its.blame_relays()) continue;
    for (uint64_t left = evidence[i].unreached; left != 0; left &= left - 1)
      ++family.by_relay.at(std::countr_zero(left));
  }
  const size_t enough = members.size() < 2 ? 1 : std::max<size_t>(members.size() / 10, 2);
  Causes& causes = extent.causes.value;
  const Causes earlier =
      std::exchange(causes, {.unknown = families[0].unknown + families[1].unknown});
  for (const wire::RosterRelay& relay : roster_->relays) {
    for (const Prefix& prefix : prefixes_of(relay, earlier)) {
      const Family& family = families.at(is_ipv4(prefix.first) ? 1 : 0);
      const Causes::RelayPrefix named{prefix, relay.id, family.by_relay.at(relay.id) >= enough};
      if ((named.is_lost || family.unknown >= enough) &&
          std::ranges::count(causes.relay_prefixes, named) == 0)
        causes.relay_prefixes.push_back(named);
    }
  }
  causes.cause = cause_of(std::ranges::any_of(causes.relay_prefixes, &Causes::RelayPrefix::is_lost),
                          unanswered >= enough);
}

}  // namespace tessera::overview
