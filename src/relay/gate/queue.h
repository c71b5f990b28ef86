// The sockets that share a client address. Each is a queue that only its own traffic can fill. This
// file uses no library.
#pragma once

#include "wire/envelope.h"

namespace tessera::gate {

// In the order in which the sockets are bound.
enum class Queue : uint8_t {
  // The fast path reads these.
  hellos,
  unproven,    // polls of pools and senior nodes, without a valid pass
  polls,       // of senior nodes
  requests,    // of pools and senior nodes, and pools' polls
  juniors,     // polls and requests of the recently admitted
  over_share,  // any of these from a sender that has had its share
  // The rest of the front reads these, and passes most on to the slow path.
  joins,
  slow_pools,
  slow_nodes,
  slow_crowd,  // juniors, senders that have had their share, and nodes' uploads without a pass
};
inline constexpr size_t kQueues = 10;
// The budget of Queue::juniors.
inline constexpr uint64_t kJuniorsPerS = 300'000;
// That of all who are shed: see fastpath/shortage.h. It takes a hundredth of a thread.
inline constexpr uint64_t kShedPerS = 2000;
inline constexpr uint64_t kShedBurst = 256;
// That of joins without a cookie, which take a thousandth of a thread.
inline constexpr uint64_t kEarlyJoinsPerS = 20;
inline constexpr uint64_t kEarlyJoinsBurst = 40;

}  // namespace tessera::gate
