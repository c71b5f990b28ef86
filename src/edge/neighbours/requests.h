// The requests that stand at a serving port, by the rules of transfer::SendQueue.
//
// 1. A request for a new block's bytes that this client lacks is held until they are checked, and
//    makes this client take them from upstream. Its queue may use half of its patience.
// 2. Networks go by how little they have lately asked for, in steps that double; within a step,
//    by arrival. So no asker can spend another's share, and the port never idles. The repair of a
//    reply has already had its wait, and goes one step ahead. Blocks below the tip's height are
//    counted apart, and start four steps behind. So are old ones, which come after all others.
// 3. Loss lowers the port's rate, by the rules of Uplink.
// 4. A hold for a block that no relay has signed for is charged by its length, and again when it is
//    renewed. When the table is full, holds yield as Places do.
// 5. A request beyond the DailyBudget is refused as if the queue were as long as can be.
#pragma once

#include "neighbours/serving_port.h"
#include "neighbours/stock.h"
#include "neighbours/uplink.h"
#include "transfer/serve/send_queue.h"

namespace tessera::neighbours {

class Requests {
 public:
  static constexpr size_t kMostRequests = 256;

  Requests(const Setup& setup, ServingPort& port, Stock& stock);

  void on_request(wire::Channel& asker, wire::Request request, Instant now);
  // Of a request from a network that has asked for little.
  Duration wait() const { return queue_.backlog(kFirstLane); }
  bool idle() const { return queue_.idle(); }
  Instant advance(Instant now);

 private:
  static constexpr transfer::Lane kFirstLane = 1;  // Only repairs go before it.

  struct Hold {
    wire::Channel channel;
    uint64_t token = 0;
    ledger::Hash block;
    std::optional<wire::Range> unpulled;  // until the block's download has begun
    std::weak_ptr<const wire::Request> standing;
  };

  bool may_come(const wire::Request& request) const;

  const Setup& setup_;
  ServingPort& port_;
  transfer::Port& cap_;
  Stock& stock_;
  transfer::SendQueue queue_;
  Usage asked_bytes_;
  Usage asked_passed_bytes_;
  Usage asked_old_bytes_;
  Uplink uplink_{cap_};
  Places<Hold> holds_{kMostRequests};
};

}  // namespace tessera::neighbours
