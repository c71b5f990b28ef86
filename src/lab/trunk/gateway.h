// Stands in for some of the run's clients on a relay's host. It holds their ports in the sandbox,
// puts what the relays send them on the trunk, and sends their datagrams when those are due.
//
// Nothing else leads from the sandbox to the trunk but the mesh. So what attackers send, and the
// replies to their own addresses, stay on this host.
#pragma once

#include "swarm/log.h"
#include "swarm/ports.h"
#include "swarm/timer_heap.h"
#include "trunk/switchboard.h"
#include "trunk/terminal.h"

namespace tessera::trunk {

class Gateway {
 public:
  struct Usage {
    Duration lag{};      // how late a datagram was sent, at worst
    uint64_t drops = 0;  // at its full sockets
  };

  // It runs on a thread of its own. All three must outlive it.
  Gateway(Trunk& trunk, const Corpus& corpus, const Switchboard& board, uint32_t number);
  ~Gateway() { worker_->stop(); }

  // Since the last call. Throws if its thread has failed.
  Usage take_usage();

 private:
  struct Stand {
    swarm::Port port;
    Switchboard::Way way;
  };

  Instant step();
  void hold(const Train& train);

  swarm::Log log_{swarm::this_host()};
  std::unique_ptr<swarm::Worker> worker_ = swarm::this_host().make_worker(log_);
  swarm::PacketPool& pool_ = worker_->pool();
  swarm::SocketPorts sockets_{pool_, std::nullopt};
  Terminal terminal_;
  std::vector<Stand> stands_;  // A packet's `owner` is its index here.
  swarm::ByEndpoint<uint32_t> index_;
  swarm::TimerHeap<swarm::Packet*> waiting_;
  Duration worst_lag_{};
  uint64_t counted_drops_ = 0;
};

}  // namespace tessera::trunk
