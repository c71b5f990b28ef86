// The requests that wait for a serving client's uplink.
//
// Networks take turns, by start-time fair queueing, so a greedy one gets one share however many
// addresses and requests it has. A request is served, or refused at once if it would wait longer
// than its patience.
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
  Duration wait(Instant now) const { return time_for(datagrams_, now); }
  Instant advance(Instant now);

 private:
  struct Job {
    wire::Channel channel;
    ledger::Hash block;
    uint64_t token = 0;
    wire::Part part = wire::Part::body;
    transfer::RangeSet rest;
    uint32_t datagrams = 0;
    uint64_t start = 0;  // in datagrams that its network has had
  };

  Duration time_for(uint64_t datagrams, Instant now) const;
  void send_train(Job& job, Instant now);

  const ServingPort& port_;
  Stock& stock_;
  std::list<Job> jobs_;                     // by start
  std::map<wire::Network, uint64_t> ends_;  // of each network's last request
  uint64_t clock_ = 0;
  uint64_t datagrams_ = 0;
};

}  // namespace tessera::neighbours
