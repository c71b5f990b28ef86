#include "virtual_time/relay/supervisor.h"

#include "config/kept_roster.h"

namespace tessera::virtual_time {

Supervisor::Supervisor(Hardware& its_hardware, const std::filesystem::path& config_file,
                       Instant its_start)
    : hardware(its_hardware),
      start(its_start),
      threads(hardware.part, hardware.busy, start),
      config(hardware.dial ? settings::RelayConfig{settings::load_front_config(config_file)}
                           : settings::load_relay_config(config_file)),
      keyring(Reader(hardware.dice.seed()).get<wire::Secret>()),
      cache_memory(supervisor::cache_bytes()),
      listed_(hardware.dial ? wire::RosterRelay{} : *config.roster->find(config.id)),
      thread_(threads.add("supervisor", [this](Thread&, Instant now) { return take_turn(now); })) {
  while (queues_.size() < kSockets) queues_.emplace_back(hardware.part);
  supervisor::set_uplink(shared, config.uplink_mbit.value_or(0));
  shared.gate_loaded = true;
  if (hardware.dial) {
    shared.fast.answers_until = kLongAgo;
  } else {
    adopt(config);
  }
}

void Supervisor::knock(const std::string& name, std::unique_ptr<FeedEnd> end) {
  door[name] = std::move(end);
  if (slow_loop != nullptr) slow_loop->wake(hardware.part.now());
}

void Supervisor::adopt(settings::RelayConfig next) {
  config = std::move(next);
  keyring.load(*config.roster, config.id, config.keys);
  gate_.load_keys(keyring);
  ++reloads;
}

Instant Supervisor::take_turn(Instant now) {
  const uint64_t before = reloads;
  if (std::exchange(reload_asked_, false)) adopt(settings::reload_relay_config(config));
  if (!editions_.empty()) adopt(settings::with_editions(config, std::exchange(editions_, {})));
  if (reloads != before && slow_loop != nullptr) slow_loop->wake(now);
  if (hardware.dial) supervisor::load_fed_keys(&gate_, keyring, shared);
  supervisor::exchange(gate_, shared, now);
  return now + supervisor::kTendingPeriod;
}

void Supervisor::reload() {
  reload_asked_ = true;
  thread_.wake(kLongAgo);
}

void Supervisor::propose(const wire::Roster& roster) {
  editions_ = config::keep_roster(roster);
  thread_.wake(kLongAgo);
}

void Supervisor::receive_from_client(const wire::Endpoint& to, Packet& packet, Instant ready) {
  const Instant now = hardware.part.now();
  const wire::Endpoint& from = packet.path.remote;
  const auto local = std::ranges::find(config.listen, to) - config.listen.begin();
  ReceiveQueue& socket = queue(gate_.steer({from, to, packet.datagram_at(0)}, now));
  for (size_t offset = 0; offset < packet.size; offset += packet.stride) {
    const ByteView datagram = packet.datagram_at(offset);
    if (hardware.port.lets_in() && gate_.admits_client({from, to, datagram}, now))
      socket_drops += !socket.push({from, static_cast<uint16_t>(local)}, datagram, ready);
  }
}

void Supervisor::receive_from_peer(const wire::Endpoint& from, ByteView datagram, Instant ready) {
  if (hardware.port.lets_in() &&
      gate_.admits_peer({from, listed_.mesh_addresses.front(), datagram}, hardware.part.now())) {
    socket_drops += !mesh_queue().push({from}, datagram, ready);
  }
}

}  // namespace tessera::virtual_time
