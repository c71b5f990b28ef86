// Hundreds of clients on relay ports that are scaled down with them, so that load shows in seconds.
//
// There are eight relays, and one pool for every 40 nodes. The ports are sized so that together
// they need `block_s` for the bytes of one block that the clients lack. The mesh does not shrink
// with the clients, so the blocks are smaller than real ones. Transactions that are sent ahead and
// the relays' usage reports do not shrink either, and so weigh on a port's packets only by the
// crowd's share of 14,350 clients.
#pragma once

#include "sim/draw.h"

namespace tessera::sim {

enum class Shape : uint8_t {
  // Half of the clients know most transactions. Blocks come at `load`, and then at half of the
  // ports' capacity until everyone has caught up.
  overload,
  herd,        // Nobody knows a transaction.
  hijack_end,  // Seven clients in ten reach nobody for 30 s, and then lack whole blocks.
  // Ports have ten times the room. But every block enters by relay 0, whose port carries a tenth.
  slow_entry,
};

enum class PortKind : uint8_t {
  packets,   // It passes so many packets a second, in and out together, and drops the rest.
  smoothed,  // The same, but the relay's packets come evenly, so most of what is sent to it is
             // lost.
  slow,      // It sends as many bytes as those packets hold, behind a queue of 100 ms.
  honest,    // The same, and the relay knows the rate.
};

struct CrowdOptions {
  // With the shape's own defaults.
  static CrowdOptions of(Shape shape);

  Shape shape = Shape::overload;
  uint64_t seed = 1;
  size_t nodes = 280;
  PortKind port = PortKind::packets;
  double claim = 1.1;  // the relays' uplink_mbit, over their ports' true rate
  size_t block_bytes = 400'000;
  double block_s = 2.58;  // as for whole blocks on real ports
  size_t blocks = 8;
  double load = 1.1;   // block_s, over the time between those blocks
  double serving = 0;  // the share of the nodes that serve their neighbours
  double captive = 0;  // the share that reach only relay 0. They are admitted last.
  double corrupt = 0;  // the share of the servers that send wrong bytes from the first block on
  // Further nodes, admitted after all others, that take each block once. The ports are not sized
  // for them, and no wait of theirs counts but in the broken promises.
  size_t newcomers = 0;
  // For the first 2 s of the first block, relays read their clients' datagrams this late.
  double late_s = 0;
  double patience_s = 30;  // after the load has ended
  TraceOptions trace;
};

// Of the relays' ports together.
struct PortCounts {
  CountsByType sent{};
  CountsByType dropped_out{};
  CountsByType dropped_in{};
};

// A client waits for a block from its submission, or from the end of its own hijack.
struct CrowdResult {
  // The bytes that clients lacked of the blocks that they completed, as a share of what the ports
  // can carry: while perfect ports would be busy, or after a hijack until the backlog is gone.
  double goodput = 0;
  double reach = 0;         // the share of clients that waited at most 5 s, for the worst block
  Duration time_to_all{};   // the longest wait for one of `blocks`
  Duration longest_wait{};  // or for a later one
  size_t never = 0;         // pairs of client and block
  Duration mesh{};          // from the first relay's having a block to the last one's holding it
  // From the end of the load until fewer than 1% of the clients lack an overdue block, for good.
  std::optional<Duration> recovery;
  double datagrams_per_client_s = 0;  // that they sent, in the time that `goodput` covers
  double sends_per_client = 0;        // for each block, from the first on; a train counts once
  double port_packets_per_s = 0;
  CountsByType sends{};  // by clients, from the first block on
  PortCounts ports;      // likewise
  Outcome outcome;

  // How many cases broke this promise.
  size_t broken(std::string_view promise) const;
};

CrowdResult run_crowd(const CrowdOptions& options);

// Its figures on one line.
std::string summary(const CrowdResult& result);
// A table by message type: the clients' sends, and what the ports sent and dropped.
std::string traffic_table(const CrowdResult& result);

}  // namespace tessera::sim
