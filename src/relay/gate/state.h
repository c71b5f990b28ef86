// All the memory of the gate. The kernel's programs and the supervisor both map it. This file uses
// no library.
#pragma once

#include "fastpath/key_table.h"
#include "fastpath/shares.h"
#include "fastpath/verdict.h"
#include "gate/queue.h"

namespace tessera::gate {

struct State {
  // CPUs beyond this many share counters, and may lose counts.
  static constexpr uint32_t kCpus = 512;
  // 262,144 accounts, in 4 MB.
  static constexpr uint32_t kShareLines = 1 << 16;
  // 16 MB. At 150,000 datagrams a second, one is remembered for 14 s on average, which is longer
  // than its pass lasts.
  static constexpr uint32_t kSeenSlots = 1 << 21;

  // What a socket is bound to. A wildcard's mask leaves out what may differ.
  struct Address {
    uint64_t words[2];
    uint64_t mask[2];
    uint64_t port;  // 0: the end of the list
  };
  using Addresses = Address[16];  // eight, and as many from before a move

  // The supervisor writes these. It fills the spare key table, and then switches.
  wire::Secret pass_key;
  int64_t clock_offset_ns;  // of the relay's monotonic clock from the kernel's
  Addresses clients;
  Addresses mesh;
  // Until then, tickets admitted at that time or later share `shed_budget`.
  uint64_t shed_until_ns;
  uint64_t shed_from;
  uint32_t senior_before;
  uint32_t current_keys;
  fastpath::KeyTable keys[2];
  // Tickets that count as over their share. Each replaces whichever had its slot.
  struct Overdrawn {
    uint64_t id;
    uint64_t until_ns;
  } overdrawn[1 << 16];
  constexpr Overdrawn& overdrawn_slot(uint64_t id) { return overdrawn[id >> 48]; }

  // The kernel writes these.
  struct alignas(64) Budget {
    uint64_t clear_at;
  } budgets[kQueues], shed_budget;
  struct alignas(64) Counts {
    uint64_t of[fastpath::kVerdicts];
  } counts[kCpus];
  fastpath::ShareLine shares[kShareLines];
  uint64_t seen[kSeenSlots];
};

}  // namespace tessera::gate
