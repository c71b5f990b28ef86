#include "sim/world.h"

#include "store/signature_cache.h"

namespace tessera::sim {

ledger::ChainParams simulated_chain() {
  ledger::ChainParams params = ledger::ChainParams::regtest();
  params.witness_time = ledger::kNoWitnessTime;  // The harder case: a hash may have two bodies.
  params.name = "simulated";
  params.genesis.time = block_time(-25h);
  params.max_block_weight = 0;
  params.halving_interval = 0;
  params.block_interval_s = 30;
  params.maturity = 2;
  return params;
}

World::World(const WorldOptions& world_options)
    : options(world_options),
      trace(scheduler, options.trace),
      random(options.seed),
      network(scheduler, trace, random.roll(), [this] { observer.review(); }),
      blocks(simulated_chain(), {.seed = options.seed,
                                 .block_bytes = options.block_bytes,
                                 .spare_bytes = options.backlog_bytes,
                                 .min_prefix_blocks = options.prefix_blocks}),
      signatures(std::make_shared<store::SignatureCache>()),
      observer(*this) {
  if (options.backlog_bytes > 0)
    known.emplace(options.seed, blocks.spare_transactions(options.backlog_bytes));
  roster = make_roster();
  for (const wire::RosterRelay& listed : roster->relays) relays.emplace_back(*this, listed);
  observer.begin();
}

wire::RosterPtr World::make_roster() {
  auto made = std::make_shared<wire::Roster>();
  made->chain = blocks.params();
  for (size_t id = 0; id < options.relays; ++id) {
    const wire::SecretKey& key = relay_keys.emplace_back(random.seed());
    made->relays.push_back({.id = static_cast<wire::RelayId>(id),
                            .keys = {key.public_key()},
                            .addresses = {new_endpoint()},
                            .mesh_addresses = {new_endpoint()}});
    std::vector<wire::Endpoint>& addresses = made->relays.back().addresses;
    while (addresses.size() < options.addresses_per_relay) addresses.push_back(new_endpoint());
  }
  for (size_t index = 0; index < options.pool_keys; ++index) {
    const wire::SecretKey& key = pool_keys.emplace_back(random.seed());
    made->pools.push_back({fmt::format("pool-{}", index), {key.public_key()}});
  }
  return made;
}

wire::Endpoint World::new_endpoint(bool shared_as) {
  const uint32_t number = ++endpoints_;
  if (shared_as) {
    return *wire::parse_endpoint(options.ipv6 ? fmt::format("[3fff:0:{:x}::1]:8400", number)
                                              : fmt::format("10.0.{}.1:8400", number));
  }
  return *wire::parse_endpoint(options.ipv6
                                   ? fmt::format("[2001:db8:{:x}::1]:8400", number)
                                   : fmt::format("10.{}.{}.1:8400", number % 256, number / 256));
}

ClientHost& World::add_client(const ClientSpec& spec) {
  ClientHost& client = clients.emplace_back(*this, clients.size(), spec);
  clients_by_host_.resize(client.host());
  clients_by_host_.push_back(&client);
  return client;
}

void World::start_all() {
  for (RelayHost& each : relays) each.start();
  for (ClientHost& each : clients) each.start();
}

bool World::run_until(const std::function<bool()>& done, Duration limit) {
  constexpr Duration kStep = 5ms;
  for (const Time end = now() + limit; !done(); run_for(kStep)) {
    if (now() >= end || scheduler.stopped()) return false;
  }
  return true;
}

Hosts World::relay_hosts() const {
  Hosts hosts;
  for (const RelayHost& each : relays) hosts.set(each.host());
  return hosts;
}

Hosts World::client_hosts() const {
  Hosts hosts;
  for (const ClientHost& each : clients) hosts.set(each.host());
  return hosts;
}

}  // namespace tessera::sim
