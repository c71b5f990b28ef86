#include "scenario/reach.h"

#include <algorithm>

namespace tessera::scenario {

Reach::Reach(const Plan& plan, const AnnouncedWork& announced_work)
    : plan_(plan), relays_(plan.scenario.relays), live_(relays_) {
  for (uint32_t relay = 0; relay < relays_; ++relay) {
    slow_running_.push_back(~stopped(relay, Part::slow));
    running_.push_back(slow_running_.back() & ~stopped(relay, Part::fast));
  }
  // One relay's return can let another's resync finish. Each round only adds live moments.
  for (std::vector<Spans> before; before != live_;) {
    before = live_;
    const Matrix ways = routes(0s);
    for (uint32_t relay = 0; relay < relays_; ++relay) {
      live_[relay] |=
          running_[relay].settled(kRestartGrace) & resynced(relay, ways[relay], announced_work);
    }
  }
  connected_ = routes(kHealGrace);
  for (uint32_t a = 0; a < relays_; ++a) {
    for (uint32_t b = 0; b < relays_; ++b) {
      connected_[a][b] = a == b ? live_[a] : connected_[a][b] & live_[a] & live_[b];
    }
  }
}

Spans Reach::stopped(uint32_t relay, Part part) const {
  Spans spans;
  for (const Event& event : plan_.scenario.events) {
    std::optional<Part> hit;
    if (const auto* kill = event.as<Kill>()) hit = kill->part;
    if (const auto* pause = event.as<Pause>()) hit = pause->part;
    if (has(event.relays, relay) && (hit == part || hit == Part::all)) spans |= event.when;
  }
  return spans;
}

Spans Reach::link(uint32_t a, uint32_t b) const {
  const std::vector<Event>& events = plan_.scenario.events;
  Spans down;
  for (const Event& event : events) {
    const auto* partition = event.as<Partition>();
    if (partition && (partition->loses(a, b) || partition->loses(b, a))) down |= event.when;
  }
  for (const auto& [index, hijack] : plan_.hijacks) {
    if (hijack.takes_mesh(a, b) || hijack.takes_mesh(b, a)) down |= events[index].when;
  }
  return ~down;
}

// The transitive closure of the links, through live relays. The two ends need not be live.
Reach::Matrix Reach::routes(Duration heal_grace) const {
  Matrix ways(relays_);
  for (uint32_t a = 0; a < relays_; ++a) {
    for (uint32_t b = 0; b < relays_; ++b) ways[a].push_back(link(a, b).settled(heal_grace));
  }
  for (uint32_t through = 0; through < relays_; ++through) {
    for (std::vector<Spans>& from : ways) {
      const Spans first_leg = from[through] & live_[through];
      for (uint32_t to = 0; to < relays_; ++to) from[to] |= first_leg & ways[through][to];
    }
  }
  return ways;
}

// The restart rule: all peers answer; or the disk is trusted, and a live peer or half of the roster
// answers.
Spans Reach::hears_enough(uint32_t relay, bool trusted, const std::vector<Spans>& routes) const {
  std::vector<Spans> answers;
  Spans live_peer;
  for (uint32_t peer = 0; peer < relays_; ++peer) {
    if (peer == relay) continue;
    answers.push_back(routes[peer] & slow_running_[peer]);
    live_peer |= routes[peer] & live_[peer];
  }
  if (!trusted || relays_ == 1) return at_least(answers.size(), answers);
  return live_peer | at_least(std::max(1U, (relays_ - 1) / 2), answers);
}

Spans Reach::hears_half(uint32_t relay, bool surely) const {
  std::vector<Spans> heard;
  heard.reserve(relays_);
  for (uint32_t peer = 0; peer < relays_; ++peer) {
    heard.push_back(surely ? link(relay, peer) & live_[peer]
                           : link(relay, peer) & slow_running_[peer]);
  }
  return at_least((relays_ + 1) / 2, heard);
}

Spans Reach::resynced(uint32_t relay, const std::vector<Spans>& routes,
                      const AnnouncedWork& announced_work) const {
  Spans spans;
  Duration last_resync = -kForever;
  for (const Span& life : slow_running_[relay]) {
    if (life.begin == kAlways.begin) {
      spans |= life;
      continue;
    }
    const bool trusted = next_disk_loss(relay, last_resync) > life.begin;
    Spans able = hears_enough(relay, trusted, routes) & life;
    if (!trusted && announced_work) able = able & announced_work(relay, life.begin);
    able = able.settled(kHealGrace) & Span{life.begin + kRestartGrace, life.end};
    if (able.empty()) continue;
    last_resync = able.begin()->begin;
    spans |= Span{last_resync, life.end};
  }
  return spans;
}

Duration Reach::next_kill(uint32_t relay, Duration moment, bool with_disk) const {
  Duration next = kForever;
  for (const Event& event : plan_.scenario.events) {
    const auto* kill = event.as<Kill>();
    if (!kill || kill->part == Part::fast || !has(event.relays, relay)) continue;
    if (with_disk && kill->disk == Kill::Disk::kept) continue;
    // The signal lands a little after its time, so what is recorded meanwhile is lost as well.
    if (event.when.end > moment) next = std::min(next, std::max(moment, event.when.begin));
  }
  return next;
}

Duration Reach::next_crash(uint32_t relay, Duration moment) const {
  return next_kill(relay, moment, false);
}

Duration Reach::next_disk_loss(uint32_t relay, Duration moment) const {
  return next_kill(relay, moment, true);
}

Spans Reach::open(uint32_t client, uint32_t relay, bool both_ways) const {
  const Scenario& scenario = plan_.scenario;
  const PlannedClient& planned = plan_.clients[client];
  const ClientClass& group = scenario.classes[planned.client_class];
  if (!has(group.relays, relay)) return {};
  Spans lost = kAlways;
  for (uint32_t address = 0; address < planned.addresses; ++address) {
    for (uint32_t prefix = 0; prefix < scenario.prefixes_per_relay; ++prefix) {
      Spans taken;
      for (const auto& [index, hijack] : plan_.hijacks) {
        if (hijack.takes_to_relay(client, address, relay, prefix) ||
            (both_ways && hijack.takes_to_client(client, address, relay, prefix))) {
          taken |= scenario.events[index].when;
        }
      }
      lost = lost & taken;
    }
  }
  return ~(lost | offline(client));
}

Spans Reach::inside_attacker(uint32_t client) const {
  Spans spans;
  for (const auto& [index, hijack] : plan_.hijacks) {
    if (plan_.clients[client].as == hijack.report().attacker)
      spans |= plan_.scenario.events[index].when;
  }
  return spans;
}

Spans Reach::offline(uint32_t client) const {
  const uint32_t group = plan_.clients[client].client_class;
  Spans spans;
  for (const Event& event : plan_.scenario.events) {
    const auto* cut = event.as<Cut>();
    if (cut && cut->client_class == group) spans |= event.when;
  }
  if (const auto join = plan_.scenario.classes[group].join_at) spans |= Span{-kForever, *join};
  return spans;
}

Spans Reach::between(uint32_t client, uint32_t other) const {
  Spans lost = offline(client) | offline(other);
  for (const auto& [index, hijack] : plan_.hijacks) {
    if (hijack.takes_between(client, other) || hijack.takes_between(other, client)) {
      lost |= plan_.scenario.events[index].when;
    }
  }
  return ~lost;
}

Spans Reach::to_live_relay(uint32_t client) const {
  Spans spans;
  for (uint32_t relay = 0; relay < relays_; ++relay) spans |= path(client, relay) & live_[relay];
  return spans;
}

bool Reach::sends_to_live_relay(uint32_t client, Duration at) const {
  for (uint32_t relay = 0; relay < relays_; ++relay) {
    if ((way_to_relay(client, relay) & live_[relay]).contains(at)) return true;
  }
  return false;
}

Spans Reach::path(uint32_t client, uint32_t relay) const { return open(client, relay, true); }

Spans Reach::way_to_relay(uint32_t client, uint32_t relay) const {
  return open(client, relay, false);
}

}  // namespace tessera::scenario
