// Which thread reads which of the gate's queues, and how much at a time. The lab's virtual relays
// go by the same tables.
#pragma once

#include "feed/messages.h"

namespace tessera::daemon {

// Data leaves through this queue's socket, and has its send buffer to itself.
inline constexpr gate::Queue kDataQueue = gate::Queue::requests;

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
