// What `tessera-relay` owns on a virtual machine, and its children share: the settings in force,
// the memory, the gate and the sockets. It all ends with the supervisor.
#pragma once

#include "check/history.h"
#include "store/signature_cache.h"
#include "supervisor/resources.h"
#include "virtual_time/relay/feed_end.h"
#include "virtual_time/relay/native_gate.h"
#include "virtual_time/relay/sockets.h"

namespace tessera::virtual_time {

// What outlasts every process of a machine.
struct Hardware {
  Part& part;
  RelayPort port;
  swarm::SmallDice dice;
  BusyTimes busy;
  Bytes floor_copy;  // on another disk
  Bytes candidate;   // likewise
  // Of a block of the run; 0 for any other.
  std::function<size_t(const ledger::Hash&)> block_bytes;
  std::shared_ptr<store::SignatureCache> all_relays_signatures;
  // For signatures, while a slow path has announced nothing yet. Then its settings count.
  unsigned replay_threads = 1;
  // That the fast path's threads share; 0 for one each.
  double fast_cores = 0;
  // The times count from the engine's zero.
  check::History history;
  // Only for a front on a machine of its own: it gives the slow path its end of a new feed.
  std::function<void(std::unique_ptr<FeedEnd>)> dial;
  bool feed_cut = false;
};

class Supervisor {
 public:
  // The queues of clients, as gate::Queue counts them, and then the mesh's.
  static constexpr uint32_t kMesh = gate::kQueues;
  static constexpr size_t kSockets = kMesh + 1;

  // Its sockets are open from `start` on.
  Supervisor(Hardware& hardware, const std::filesystem::path& config_file, Instant start);

  // From the network. The kernel has done with it at `ready`.
  void receive_from_client(const wire::Endpoint& to, Packet& packet, Instant ready);
  void receive_from_peer(const wire::Endpoint& from, ByteView datagram, Instant ready);

  // As SIGHUP, and as SIGUSR1 with the editions that a peer has given.
  void reload();
  void propose(const wire::Roster& roster);

  void knock(const std::string& name, std::unique_ptr<FeedEnd> end);

  ReceiveQueue& queue(gate::Queue which) { return queues_[static_cast<size_t>(which)]; }
  ReceiveQueue& mesh_queue() { return queues_[kMesh]; }
  RelayPort::Outbox outbox(gate::Queue socket,
                           RelayPort::WhenFull when_full = RelayPort::WhenFull::drop) {
    return {hardware.port, config.listen, static_cast<uint32_t>(socket), when_full};
  }
  RelayPort::Outbox mesh_outbox() { return {hardware.port, listed_.mesh_addresses, kMesh}; }

  Hardware& hardware;
  const Instant start;
  Threads threads;
  settings::RelayConfig config;  // Of a front, only the MachineConfig.
  uint64_t reloads = 0;
  supervisor::SharedState shared{
      .limits = supervisor::limits_for(config, config.uplink_mbit.value_or(0),
                                       config.roster ? config.roster->chain.block_interval_s
                                                     : fastpath::Plan{}.block_interval_s)};
  std::vector<fastpath::ShareLine> accounts{shared.limits.fast.share_lines};
  fastpath::Keyring keyring;
  Bytes cache_memory;
  fastpath::Cache cache{cache_memory};
  fastpath::Order order{shared.fast, accounts, cache, keyring.pass_key()};
  uint64_t socket_drops = 0;
  // Of the slow path, which is told of each reload.
  Thread* slow_loop = nullptr;
  // The slow path's ends of new feeds, by the fronts' names.
  std::map<std::string, std::unique_ptr<FeedEnd>> door;

 private:
  Instant take_turn(Instant now);
  void adopt(settings::RelayConfig next);

  wire::RosterRelay listed_;
  NativeGate gate_;
  std::deque<ReceiveQueue> queues_;
  Thread& thread_;
  bool reload_asked_ = false;
  Bytes editions_;
};

}  // namespace tessera::virtual_time
