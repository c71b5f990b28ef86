// Which thread reads which of the gate's queues, and how much at a time. The lab's virtual relays
// go by the same tables.
#pragma once

#include "feed/messages.h"

namespace tessera::daemon {

// Data leaves through this queue's socket, and has its send buffer to itself.
inline constexpr gate::Queue kDataQueue = gate::Queue::requests;

// What a reader has taken from its queue since its last nap.
struct Batch {
  size_t polls = 0;
  size_t others = 0;

  void add(ByteView datagram) { ++(wire::type_of(datagram) == wire::Type::poll ? polls : others); }
};

// Nobody waits for the answer to a node's poll, and in a batch of five it costs twice as much as in
// one of fifty. This is well within the least margin of a client's timeouts.
inline constexpr Duration kPollsNap = 10ms;

// A thread of the fast path.
struct QueueReader {
  gate::Queue queue;
  const char* name;
  int niceness;  // Low for those that take the scheduler's lock, and may be preempted with it.
  // A pause after draining the queue, so that a steady trickle is read in batches: a wake-up costs
  // more than a poll.
  Duration nap;
  // Further threads read with it for as long as its batches are full, and cost nothing otherwise.
  bool helped = false;

  unsigned helpers(unsigned serving_threads) const {
    return helped ? std::max(serving_threads, 2U) - 1 : 0;
  }
  // Pools time their uplinks by their polls, which come with the seniors' requests. A relay that is
  // short of processor time has a long queue, and none to spare for wake-ups.
  Duration nap_after(const Batch& batch, bool is_short) const {
    return is_short || (helped && batch.polls > 1 && batch.others == 0) ? kPollsNap : nap;
  }
  gate::Queue replies_through() const { return queue == kDataQueue ? gate::Queue::polls : queue; }
};
inline constexpr std::array kReaders{
    QueueReader{gate::Queue::hellos, "hellos", 5, 1ms},
    QueueReader{gate::Queue::unproven, "unproven", 0, 1ms},
    QueueReader{gate::Queue::polls, "polls", 0, 1ms, true},
    QueueReader{gate::Queue::requests, "requests", 0, 400us},
    QueueReader{gate::Queue::juniors, "juniors", 2, 400us, true},
    QueueReader{gate::Queue::over_share, "over-share", 2, 1ms},
};

// Batches of 64 datagrams that one socket gets in a turn: of the slow path's loop for the mesh, and
// of the front's for feed::kQueues.
inline constexpr size_t kMeshBatches = 8;
inline constexpr std::array<size_t, feed::kQueues.size()> kClientBatches{8, 2, 1, 2};

}  // namespace tessera::daemon
