#include "sim/condition_log.h"

#include "check/findings.h"
#include "sim/world.h"
#include "transfer/serve/pacer.h"

namespace tessera::sim {
namespace {

// In this long on a path, a client has the relay's word for its address, which a carrier needs.
constexpr Duration kTimeToBeKnown = 5s;

// Whether a machine with this error takes a block that was mined just now.
bool clock_is_usable(const Clock& clock, const World& world) {
  return clock.skew > -std::chrono::seconds(world.blocks.params().max_future_s) + 1min;
}

bool is_fit(const ClientHost& client, const World& world) {
  return !client.rogue() && clock_is_usable(client.clock, world);
}

}  // namespace

void ConditionLog::ConnectionTrail::update(Harm harm, Time now) {
  whole.update(harm == Harm::none, now);
  impaired.update(harm == Harm::impairs, now);
}

uint32_t ConditionLog::number_of(const ClientHost& host) {
  const auto [entry, is_new] = numbers_.try_emplace(&host, clients.size());
  if (is_new) clients.push_back({&host});
  return entry->second;
}

Time ConditionLog::hears_since(size_t relay, size_t peer) const {
  return std::max({relays[relay].slow_running.since(), relays[peer].slow_running.since(),
                   relays[relay].mesh[peer].whole.since()});
}

void ConditionLog::update(Time now) {
  for (const RelayHost& host : world_.relays) {
    Relay& relay = relays[host.id()];
    relay.fast_running.update(host.fast_running(), now);
    relay.slow_running.update(host.slow_running(), now);
    relay.unfit.update(host.disk_refuses_writes() || !clock_is_usable(host.clock(), world_), now);
    for (HostId peer = 0; peer < world_.relays.size(); ++peer) {
      relay.mesh[peer].update(
          peer == host.id() ? Harm::none : world_.network.round_trip_harm(host.id(), peer), now);
    }
  }
  for (const ClientHost& host : world_.clients) update(host, now);
}

void ConditionLog::update(const ClientHost& host, Time now) {
  Client& client = clients[number_of(host)];
  client.running.update(host.running(), now);
  client.unfit.update(!is_fit(host, world_), now);
  update_links(client.own, host, host.host(), host.neighbours(), now);
  client.hidden.resize(host.hidden.size());
  for (size_t i = 0; const HiddenLine& line : host.hidden)
    update_links(client.hidden[i++], host, line.host(), line.neighbours(), now);
}

void ConditionLog::update_links(Links& links, const ClientHost& client, HostId host,
                                std::span<const wire::Endpoint> known, Time now) {
  for (HostId relay = 0; relay < world_.relays.size(); ++relay) {
    links.relays[relay].update(world_.network.round_trip_harm(host, relay), now);
    links.from_relays[relay].update(world_.network.harm(relay, host), now);
  }
  for (const wire::Endpoint& port : known) {
    const std::optional<HostId> at = world_.network.host_at(port);
    const ClientHost* server = at ? world_.client_at(*at) : nullptr;
    if (server != nullptr) links.servers.try_emplace(number_of(*server));
  }
  for (auto& [number, link] : links.servers) {
    const ClientHost& server = *clients[number].host;
    // A server that has lost its state goes on under another number.
    if (number != number_of(server)) continue;
    const bool knows =
        server.spec().serves_mbit && std::ranges::count(known, server.serving_port()) > 0;
    const bool usable = client.running() && is_fit(client, world_) && knows && server.running() &&
                        is_fit(server, world_);
    const Harm out = world_.network.harm(host, server.host());
    link.both_ways.update(
        usable && world_.network.round_trip_harm(host, server.host()) == Harm::none, now);
    link.outward.update(usable && out == Harm::none, now);
    link.may_carry.update(server.running() && out != Harm::severs, now);
  }
}

// What a client may hear through any chain needs no links, since each attestation is recorded. It
// may hear a relay directly while some server may carry its datagrams.
std::vector<check::Connection> ConditionLog::add_links(const Links& links,
                                                       const scenario::ServerLinks::Link& blank,
                                                       const check::Spans& started,
                                                       check::Conditions& all) const {
  check::Spans carried;
  for (const auto& [server, link] : links.servers) carried |= link.may_carry.spans();
  std::vector<check::Connection> paths;
  std::vector<check::Spans> hears;
  for (size_t relay = 0; relay < world_.relays.size(); ++relay) {
    const check::Connection path = links.relays[relay].connection();
    const check::Connection back = links.from_relays[relay].connection();
    paths.push_back({path.whole & started, path.passable() | (back.passable() & carried)});
    const check::Spans met = path.whole & all.clients[blank.client].running &
                             all.relays[relay].fast_running & all.relays[relay].slow_running;
    hears.push_back(back.whole &
                    check::Span{check::first_from(met.settled(kTimeToBeKnown), -kForever)});
  }
  for (const auto& [server, trails] : links.servers) {
    scenario::ServerLinks::Link link = blank;
    link.open[0] = trails.both_ways.spans() & started;
    const check::Spans only_out = trails.outward.spans() & started & ~link.open[0];
    for (size_t relay = 0; relay < hears.size() && !only_out.empty(); ++relay)
      link.one_way.push_back({only_out & hears[relay]});
    all.links.add(server, std::move(link));
  }
  return paths;
}

void ConditionLog::add_links(const Client& client, uint32_t number, check::Conditions& all) const {
  check::ClientConditions& its = all.clients[number];
  its.relays = add_links(client.own, {.client = number}, check::kAlways, all);
  const check::Spans started = its.running.settled(client::JoinedClient::kLatestStart);
  its.hidden_addresses = client.hidden.size();
  for (const Links& line : client.hidden) {
    its.hidden.resize(its.relays.size());
    for (size_t relay = 0; const check::Connection& path :
                           add_links(line, {.client = number, .hidden = true}, started, all)) {
      its.hidden[relay].whole |= path.whole;
      its.hidden[relay++].impaired |= path.impaired;
    }
  }
}

check::Conditions ConditionLog::conditions(Time end) const {
  const size_t count = world_.relays.size();
  check::Conditions all{
      .run = {0s, end}, .links = scenario::ServerLinks(clients.size()), .sees_inside = true};
  for (const auto& [host, since] : liars) {
    if (host >= count) continue;
    all.relay_lies |= check::Span{since};
    all.liars[host] = since;
  }
  all.tip_withheld = check::Span{tip_withheld};
  for (const Relay& relay : std::span(relays).first(count)) {
    all.relays.push_back({.fast_running = relay.fast_running.spans(),
                          .slow_running = relay.slow_running.spans(),
                          .unfit = relay.unfit.spans(),
                          .crashes = relay.crashes,
                          .disk_losses = relay.disk_losses,
                          .recoveries = relay.recoveries,
                          .work_lost = relay.work_lost.spans(),
                          .misled = relay.misled.spans(),
                          .forgetful = relay.forgetful.spans()});
    for (const ConnectionTrail& link : std::span(relay.mesh).first(count))
      all.relays.back().mesh.push_back(link.connection());
  }
  for (uint32_t number = 0; const Client& client : clients) {
    const ClientHost& host = *client.host;
    const auto liar = liars.find(host.host());
    all.clients.push_back(
        {.name = world_.network.name(host.host()),
         .running = client.running.spans(),
         .unfit = client.unfit.spans(),
         .garbles = check::Span{liar != liars.end() ? liar->second : kForever},
         .joined = client.first_tip,
         .following = client.following.spans(),
         .uplink_seconds_per_byte = 1 / transfer::mbit_to_bytes_per_s(host.spec().line.up_mbit)});
    add_links(client, number++, all);
  }
  return all;
}

}  // namespace tessera::sim
