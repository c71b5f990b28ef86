#include "sim/disks.h"

#include "sim/forger.h"
#include "sim/world.h"

namespace tessera::sim {

using Kind = check::Record::Kind;

// A client's, and the longest delay of a drawn link.
constexpr Duration kPollPeriod = 1200ms;

void Disks::find_most(Relay& relay) const {
  relay.most_held = relay.most_intact = {};
  std::vector<bool> intact;
  for (const Block& block : world_.blocks.all()) {
    const bool held = relay.held.contains(&block);
    intact.push_back(held && !relay.damaged.contains(&block) &&
                     (block.parent == nullptr || intact[block.parent->index]));
    if (held) relay.most_held = std::max(relay.most_held, block.work);
    if (intact.back()) relay.most_intact = std::max(relay.most_intact, block.work);
  }
}

void Disks::on_started(const RelayHost& relay) {
  const wire::RelayId id = relay.id();
  Relay& self = relays_[id];
  std::set<const Block*> held;
  // Earlier damage that only this start has come upon costs the block and what is built on it.
  std::set<const Block*> cut_off;
  for (const Block& block : world_.blocks.all()) {
    if (relay.holds(block)) {
      held.insert(&block);
    } else if (self.damaged.contains(&block) || cut_off.contains(block.parent)) {
      cut_off.insert(&block);
    } else if (self.held.contains(&block) && !self.just_harmed) {
      observer_.fail("P3", "r{} lost {} in a crash, after it had counted as held", id,
                     brief(block.hash));
    }
  }
  if (const Time now = observer_.stamp(); !cut_off.empty())
    log_.relays[id].disk_losses.push_back({now, now});

  const auto unreadable = self.ever_harmed ? relay.unreadable_blocks() : std::set<ledger::Hash>{};
  self.held = std::move(held);
  self.damaged.clear();
  for (const Block& block : world_.blocks.all()) {
    if (self.held.contains(&block))
      observer_.add({.kind = Kind::held, .who = id, .block = block.hash});
    if (!unreadable.contains(block.hash)) continue;
    observer_.add({.kind = Kind::damaged, .who = id, .block = block.hash});
    self.damaged.insert(&block);
  }
  find_most(self);
  self.started = world_.now();
  self.polled = {};
  observer_.count("starts on a harmed disk", self.just_harmed);
  self.just_harmed = self.has_announced = false;
}

void Disks::on_stopped(const RelayHost& relay) {
  relays_[relay.id()].seen = relays_[relay.id()].asked = {};
}

void Disks::on_harmed(const RelayHost& relay, bool emptied, const ledger::Work& floor) {
  Relay& self = relays_[relay.id()];
  self.emptied = emptied;
  self.just_harmed = self.ever_harmed = true;
  self.most_held = {};  // until it starts again
  self.must_reach = std::max(self.must_reach, floor);
  const Time now = observer_.stamp();
  log_.relays[relay.id()].disk_losses.push_back({now, now});
  log_.relays[relay.id()].forgetful.update(true, now);
}

void Disks::on_held(const RelayHost& relay, const Block& block) {
  Relay& self = relays_[relay.id()];
  self.held.insert(&block);
  const bool repaired = self.damaged.erase(&block) > 0;
  if (repaired || !self.damaged.empty()) return find_most(self);
  self.most_held = self.most_intact = std::max(self.most_held, block.work);
}

void Disks::on_announced(const RelayHost& relay, const ledger::Work& work) {
  Relay& self = relays_[relay.id()];
  ConditionLog::Relay& logged = log_.relays[relay.id()];
  const bool first = !std::exchange(self.has_announced, true);
  if (work >= self.announced) {
    const Time now = observer_.stamp();
    if (first || logged.forgetful) logged.recoveries.push_back(now);
    logged.forgetful.update(false, now);
    self.announced = work;
    self.must_reach = std::max(self.must_reach, work);
  } else if (first && logged.forgetful) {
    if (const auto witness = reachable_witness(relay.id(), work)) {
      return observer_.fail("P4", "r{} announced less work than {} could have shown it", relay.id(),
                            *witness);
    }
    observer_.count("P4 excused: disk lost with no witness in reach");
  }
  self.emptied = false;
}

// Someone who saw this relay announce more, and could reach it ever since it started.
std::optional<std::string> Disks::reachable_witness(size_t relay, const ledger::Work& work) {
  const Time started = relays_[relay].started;
  // The log's times run a little ahead. See Observer::stamp().
  const auto throughout = [&](Time since) { return since <= started + 100us; };
  for (size_t peer = 0; peer < world_.relays.size(); ++peer) {
    const Seen& asked = relays_[peer].asked[relay];
    // What a replay shows a peer after that has answered makes it no witness: nobody asks again.
    const Seen& known = asked.time > started ? asked : relays_[peer].seen[relay];
    // A relay that finds its disk empty must wait for every peer, however long that takes.
    const bool must_hear = relays_[relay].emptied || throughout(log_.hears_since(relay, peer));
    if (must_hear && known.work > work) return world_.network.name(peer);
  }
  const ConditionLog::Relay& logged = log_.relays[relay];
  for (const auto& [number, seen] : clients_) {
    const ConditionLog::Client& client = log_.clients[number];
    const Time path = std::max({client.running.since(), client.own.relays[relay].whole.since(),
                                logged.fast_running.since(), logged.slow_running.since()});
    const bool fit = (client.unfit.spans() & check::Span{started}).empty();
    // A poll period holds one poll of each client, and loss can take that one. So can an attacker
    // who holds all but one of the relay's addresses.
    const HostId host = client.host->host();
    if (seen[relay].work > work && seen[relay].time <= started && throughout(path) && fit &&
        world_.network.link(host, relay).loss == 0 &&
        (relays_[relay].polled[host] || world_.network.last_tapped(host, relay) < started)) {
      return world_.network.name(host);
    }
  }
  return std::nullopt;
}

void Disks::on_poll(const RelayHost& relay, HostId from) {
  Relay& self = relays_[relay.id()];
  if (world_.now() <= self.started + kPollPeriod) self.polled.set(from);
}

void Disks::on_peer_packet(const RelayHost& relay, const Packet& packet) {
  Seen& seen = relays_[relay.id()].seen[packet.from];
  seen.time = world_.now();
  if (packet.tampered) return;
  Seen& asked = relays_[relay.id()].asked[packet.from];
  if (wire::type_of(packet.bytes) == wire::Type::inquiry &&
      asked.time <= relays_[packet.from].started) {
    asked = seen;
  }
  const auto said = announcement_in(packet);
  const Block* tip = said ? world_.blocks.find(said->holdings.tip.header.hash()) : nullptr;
  if (tip != nullptr && said->relay == packet.from) seen.work = std::max(seen.work, tip->work);
}

void Disks::on_client_told(uint32_t client, wire::RelayId relay, const ledger::Work& work) {
  Seen& seen = clients_[client][relay];
  if (work > seen.work) seen = {work, world_.now()};
}

void Disks::update(Time now) {
  for (size_t id = 0; id < world_.relays.size(); ++id) {
    Relay& self = relays_[id];
    ConditionLog::Relay& logged = log_.relays[id];
    bool work_exists = self.most_held >= self.must_reach;
    bool drops_out = false;
    bool falters = false;
    for (size_t peer = 0; peer < world_.relays.size(); ++peer) {
      if (peer == id) continue;
      const bool hears = log_.hears_since(id, peer) != kForever;
      const bool ahead = relays_[peer].most_held > self.most_held;
      work_exists |= hears && relays_[peer].most_intact >= self.must_reach;
      drops_out |= std::exchange(self.heard[peer], hears) && !hears && ahead;
      falters |= ahead && logged.mesh[peer].impaired && log_.relays[peer].slow_running;
    }
    logged.work_lost.update(!work_exists, now);
    logged.misled.update(drops_out || falters, now);
    logged.misled.update(falters, now + 1ns);
  }
}

}  // namespace tessera::sim
