// The least time in which a block could reach its clients, over the links and the map of the run.
//
// A client's floor is the sum of three times: the miner's uplink carries the transactions that no
// pool sent ahead; light takes the quickest open way (light.h); and the client's downlink carries
// what it lacks. The block's floor is the greatest of those, or the time that all the relays' ports
// and the servers' uplinks together need for what all clients lack, if that is more.
//
// Nothing is charged for processors, loss, queues, or the naming of transactions.
#pragma once

#include "check/timing.h"

namespace tessera::check {

// What a client has before the block is mined.
enum class Stock : uint8_t {
  mempool,   // its own share of the public transactions
  forecast,  // and all that a pool has sent ahead
};

class Floor {
 public:
  // Both must outlive it.
  Floor(const PlannedDuties& duties, const BlockTiming& timing);

  // These are from the pool's first byte, and kForever where there is no way.
  Duration first_relay() const;
  Duration of_client(uint32_t client, Stock stock) const;
  // Over the clients that are timed and have a way. Zero if there are none.
  Duration of_block(Stock stock) const;

 private:
  double lacking_bytes(uint32_t client, Stock stock) const;
  // In Mbit/s of IP packets; infinite if a server's uplink has no cap.
  double all_uplinks() const;

  const PlannedDuties& duties_;
  const BlockTiming& timing_;
  const Record& submit_;
  double private_bytes_ = 0;  // Only the miner has them.
  double public_bytes_ = 0;   // Without those of an earlier block on the same parent.
  double unsent_bytes_ = 0;   // Those of them that no pool sent ahead.
  Duration upload_{};
};

}  // namespace tessera::check
