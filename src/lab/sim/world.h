// One simulated network: relays and clients that run the production code, a miner, and the observer
// that watches them. Given the same options and calls, every run is the same.
#pragma once

#include "sim/blocks.h"
#include "sim/client_host.h"
#include "sim/observer.h"
#include "sim/relay_host.h"
#include "swarm/shared_assembler.h"

namespace tessera::sim {

struct WorldOptions {
  uint64_t seed = 1;
  size_t relays = 3;
  size_t addresses_per_relay = 1;  // for clients, each in a prefix of its own
  size_t pool_keys = 4;
  bool ipv6 = false;
  // The size of the largest block that will be mined.
  size_t block_bytes = 4000;
  // The chain that every relay holds at the start is at least this long.
  ledger::Height prefix_blocks = 0;
  TraceOptions trace;
  // False for a benchmark that moves more blocks than the deadlines are meant for.
  bool has_deadlines = true;
  // What each relay believes its port to carry. Network::set_line() says what it does carry.
  double relay_uplink_mbit = 10'000;
  fastpath::Sizes relay_sizes = fastpath::kSmallSizes;
  // By default only a handful, so that old ones come from the store as they do in production.
  size_t cached_blocks = 8;
  // Of transactions that are in every mempool and are never mined. With any, World::known is set.
  size_t backlog_bytes = 0;
};

// Easy work and quick maturity, so that a run spends its time on the protocol.
ledger::ChainParams simulated_chain();

class World {
 public:
  // The relays start with the prefix on their disks, on perfect links, and are not running yet.
  explicit World(const WorldOptions& options);

  // It is not running yet.
  ClientHost& add_client(const ClientSpec& spec = {});
  // A new address, of the world's family, in a network of its own. So is its AS, for the first 255,
  // unless `shared_as`.
  wire::Endpoint new_endpoint(bool shared_as = false);
  // Starts every relay and client that is not running.
  void start_all();

  Time now() const { return scheduler.now(); }
  void run_for(Duration duration) { scheduler.run_until(now() + duration); }
  // False if `done` has not come true within `limit`.
  bool run_until(const std::function<bool()>& done, Duration limit);

  RelayHost& relay(size_t index) { return relays[index]; }
  // Null if that host is no client.
  const ClientHost* client_at(HostId host) const {
    return host < clients_by_host_.size() ? clients_by_host_[host] : nullptr;
  }
  Hosts relay_hosts() const;
  Hosts client_hosts() const;

  const WorldOptions options;
  Scheduler scheduler;
  Trace trace;
  Dice random;
  Network network;
  Blocks blocks;
  std::vector<wire::SecretKey> relay_keys;
  std::vector<wire::SecretKey> pool_keys;
  wire::RosterPtr roster;
  // Shared, so that each signature is checked once.
  std::shared_ptr<store::SignatureCache> signatures;
  AnnouncementMemo announcements;
  SendBounds send_bounds = kSendBounds;
  // In a crowd, clients share memory and checks for the blocks that are added here, as in the lab.
  std::optional<swarm::KnownBlocks> known;
  swarm::SharedChecks shared_checks{[](const wire::Announcement&) {}};
  swarm::Counters shared_counters;
  // Relay I is host I.
  std::deque<RelayHost> relays;
  std::deque<ClientHost> clients;
  Observer observer;

 private:
  wire::RosterPtr make_roster();

  uint32_t endpoints_ = 0;
  std::vector<const ClientHost*> clients_by_host_;
};

}  // namespace tessera::sim
