#include "sim/liveness.h"

#include "sim/world.h"

namespace tessera::sim {
namespace {

bool is_sound(const ClientHost& client, const World& world) {
  return client.running() && !client.rogue() &&
         clock_is_usable(client.clock.skew, world.blocks.params());
}

}  // namespace

bool clock_is_usable(Duration skew, const ledger::ChainParams& params) {
  return skew > -std::chrono::seconds(params.max_future_s) + 1min;
}

void Liveness::update() {
  const size_t count = world_.relays.size();
  for (size_t relay = 0; relay < count; ++relay) update_hearing(relay);
  for (size_t relay = 0; relay < count; ++relay) update_live(relay);
  for (size_t relay = 0; relay < count; ++relay) update_connected(relay);
  for (size_t client = 0; client < world_.clients.size(); ++client) update_client(client);
}

void Liveness::update_hearing(size_t relay) {
  const size_t count = world_.relays.size();
  size_t surely = 0;
  size_t perhaps = 0;
  for (size_t peer = 0; peer < count; ++peer) {
    const bool running = world_.relay(relay).slow_running() && world_.relay(peer).slow_running();
    const Harm harm = peer == relay ? Harm::none : world_.network.round_trip_harm(relay, peer);
    Relay& self = relays[relay];
    const bool heard_before{self.hears[peer]};
    self.hears[peer].update(running && harm == Harm::none, world_.now());
    // A peer may have named a tip that it now cannot deliver, and that takes time to find out.
    const bool fails = !self.hears[peer] && (heard_before || (running && harm == Harm::impairs));
    if (fails && !self.live && relays[peer].held > self.held) self.able_to_resync = {};
    surely += running && harm == Harm::none;
    perhaps += running && harm != Harm::severs;
  }
  relays[relay].hears_half.update(2 * surely >= count, world_.now());
  relays[relay].hears_less.update(2 * perhaps < count, world_.now());
}

Liveness::Relays Liveness::reach(size_t from, const std::function<bool(size_t)>& counts) const {
  Relays reached;
  const auto visit = [&](const auto& recurse, size_t at) -> void {
    if (reached[at] || !counts(at)) return;
    reached.set(at);
    for (size_t peer = 0; peer < world_.relays.size(); ++peer) {
      if (relays[at].hears[peer]) recurse(recurse, peer);
    }
  };
  visit(visit, from);
  return reached;
}

bool Liveness::can_resync(size_t relay) const {
  const Relay& self = relays[relay];
  const size_t count = world_.relays.size();
  // Questions and answers go round a dead link. Blocks come from direct peers.
  const Relays answering = reach(relay, [&](size_t at) { return world_.relay(at).slow_running(); });
  const size_t heard = answering.count();
  bool live_peer = false;
  bool blocks_exist = false;
  for (size_t peer = 0; peer < count; ++peer) {
    if (!self.hears[peer]) continue;
    live_peer |= peer != relay && relays[peer].live;
    blocks_exist |= (peer == relay ? self.held : relays[peer].intact) >= self.must_reach;
  }
  const bool half = heard >= 2 && 2 * heard >= count;
  return blocks_exist && (heard == count || (!self.distrusted && (live_peer || half)));
}

void Liveness::update_live(size_t relay) {
  const RelayHost& host = world_.relay(relay);
  Relay& self = relays[relay];
  const Time now = world_.now();
  self.must_reach = std::max(self.must_reach, self.announced);
  const bool sound = host.fast_running() && host.slow_running() && !host.disk_full() &&
                     clock_is_usable(host.clock().skew, world_.blocks.params());
  self.able_to_resync.update(sound && (self.live || can_resync(relay)), now);
  const Time live_at = self.able_to_resync.time() + kResyncTime + catch_up;
  self.live.update(now >= live_at, live_at);
  if (self.live) self.distrusted = false;
}

void Liveness::update_connected(size_t relay) {
  const size_t count = world_.relays.size();
  const Relays reached = reach(relay, [&](size_t at) { return bool{relays[at].live}; });
  for (size_t peer = 0; peer < count; ++peer) {
    // Linked all the while that one of them resynced: no split has healed.
    const Time both_live = std::max(relays[relay].live.time(), relays[peer].live.time());
    const bool linked_long = relays[relay].hears[peer].time() + kHealTime <= both_live;
    relays[relay].connected[peer].update(reached[peer],
                                         linked_long ? both_live : world_.now() + kHealTime);
  }
}

void Liveness::update_client(size_t client) {
  const ClientHost& host = world_.clients[client];
  Client& self = clients[client];
  const Time now = world_.now();
  const bool sound = is_sound(host, world_);
  for (const ClientHost& server : world_.clients) {
    self.link[server.index()].update(
        sound && host.knows(server) && is_sound(server, world_) &&
            world_.network.round_trip_harm(host.host(), server.host()) == Harm::none,
        now);
  }
  self.running.update(host.running(), now);
  self.cut_off_since = self.isolated_since = self.running.time();
  for (const RelayHost& relay : world_.relays) {
    const size_t id = relay.id();
    const Harm harm = world_.network.round_trip_harm(host.host(), relay.host());
    self.path[id].update(
        sound && relay.fast_running() && relay.slow_running() && harm == Harm::none, now);
    const bool speaks =
        relay.fast_running() && relay.slow_running() && relays[id].announced_since_start;
    self.silent[id].update(harm == Harm::severs || !speaks, now);
    // Whatever neighbours do, they prove nothing later than the relay's signing.
    const Time silent = std::max(self.silent[id].time(), self.attested[id]);
    self.cut_off_since = std::max(self.cut_off_since, silent);
    self.isolated_since =
        std::max(self.isolated_since, std::min(silent, relays[id].hears_less.time() + kNoticeTime));
  }
}

PerRelay<Time> Liveness::chains(size_t client,
                                const std::function<Time(size_t)>& counts_from) const {
  std::array<Time, kMaxHosts> reached{};  // since when the client has had a chain to each server
  reached.fill(kForever);
  PerRelay<Time> since{};
  since.fill(kForever);
  const auto visit = [&](const auto& recurse, size_t at, Time from) -> void {
    for (size_t server = 0; server < world_.clients.size(); ++server) {
      if (server == client || !clients[at].link[server]) continue;
      const Time time = std::max({from, clients[at].link[server].time(), counts_from(server)});
      if (time >= reached[server]) continue;
      reached[server] = time;
      for (size_t relay = 0; relay < world_.relays.size(); ++relay) {
        since[relay] = std::min(since[relay], std::max(time, clients[server].path[relay].time()));
      }
      recurse(recurse, server, time);
    }
  };
  visit(visit, client, Time{});
  return since;
}

}  // namespace tessera::sim
