// The requests that stand at a serving port, by the rules of transfer::SendQueue.
//
// 1. A request for a new block's bytes that this client lacks is held until they are checked, and
//    makes this client take them from upstream. Its queue may use half of its patience.
// 2. Networks go by how little they have lately asked for, in steps that double; within a step,
//    by arrival. So no asker can spend another's share, and the port never idles.
// 3. Loss that askers report lowers the port's rate, by the rules of transfer::Port.
#pragma once

#include <boost/circular_buffer.hpp>

#include "neighbours/serving_port.h"
#include "neighbours/stock.h"
#include "transfer/serve/send_queue.h"

namespace tessera::neighbours {

class Requests {
 public:
  static constexpr size_t kMostRequests = 256;

  Requests(const Setup& setup, ServingPort& port, Stock& stock);

  void on_request(wire::Channel& asker, wire::Request request, Instant now);
  // Of a request from a network that has asked for little.
  Duration wait() const { return queue_.backlog(); }
  uint64_t sent_bytes() const { return queue_.bytes_sent(); }
  Instant advance(Instant now);

 private:
  struct Pull {
    ledger::Hash block;
    wire::Range span;
  };

  bool may_come(const wire::Request& request) const;

  const Setup& setup_;
  transfer::Port& cap_;
  Stock& stock_;
  transfer::SendQueue queue_;
  Usage asked_bytes_;
  // Until the block's download has begun.
  boost::circular_buffer_space_optimized<Pull> pulls_{kMostRequests};
};

}  // namespace tessera::neighbours
