// The requests that wait for a serving client's uplink.
//
// They are served in the order of arrival, so the wait that an asker is told is exact. A request
// that would wait longer than its patience is refused at once. So is one from a network that is
// waiting already, unless the queue is short: a greedy network then gets one turn in a round,
// however many addresses and requests it has.
#pragma once

#include <list>

#include "neighbours/serving_port.h"
#include "neighbours/stock.h"

namespace tessera::neighbours {

class SendQueue {
 public:
  static constexpr size_t kMostRequests = 256;

  SendQueue(const ServingPort& port, Stock& stock) : port_(port), stock_(stock) {}

  // The asker is told if the data does not leave at once.
  void add(wire::Channel& asker, const wire::Request& request, Instant now);
  // How long it takes to serve all that wait.
  Duration wait(Instant now) const;
  Instant advance(Instant now);

 private:
  struct Job {
    wire::Channel channel;
    ledger::Hash block;
    uint64_t token = 0;
    wire::Part part = wire::Part::body;
    transfer::RangeSet rest;
    uint32_t datagrams = 0;
  };

  void send_train(Job& job, Instant now);

  const ServingPort& port_;
  Stock& stock_;
  std::list<Job> jobs_;
  uint64_t datagrams_ = 0;
  Duration lead_{};  // how far ahead of the cap it sends
  Instant wake_at_ = kNever;
};

}  // namespace tessera::neighbours
