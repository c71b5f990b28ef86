// The requests that stand at a serving port, by the rules of transfer::SendQueue.
//
// 1. Only what is in stock is served. Any other request is denied.
// 2. Networks go by how little they have lately asked for, in steps that double; within a step,
//    by arrival. So no asker can spend another's share, and the port never idles. The repair of a
//    reply has already had its wait, and goes one step ahead. Blocks below the tip's height are
//    counted apart, and start four steps behind. So are old ones, which come after all others.
// 3. Loss lowers the port's rate, by the rules of Uplink.
// 4. A request beyond the DailyBudget is refused as if the queue were as long as can be.
// 5. Pages of the forecast come last of all. A new block drops their requests, and goes first.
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

  // `page`: the one that it asks for, if it is of a page.
  void on_request(wire::Channel& asker, const wire::Request& request,
                  const transfer::PreparedBlockPtr& page, Instant now);
  // Part of a new block, unasked.
  void push(wire::Channel& to, const transfer::SendPlanPtr& plan,
            transfer::Transmission::Opening opening, Instant now);
  // Or requests could keep any number of blocks in memory.
  void drop_unstocked();
  // Of a request from a network that has asked for little.
  Duration wait() const { return queue_.backlog(kFirstLane); }
  bool idle() const { return queue_.idle(); }
  Instant advance(Instant now);
  Uplink& uplink() { return uplink_; }

 private:
  static constexpr transfer::Lane kFirstLane = 1;  // Only repairs go before it.

  const Setup& setup_;
  ServingPort& port_;
  transfer::Port& cap_;
  Stock& stock_;
  transfer::SendQueue queue_;
  Usage asked_bytes_;
  Usage asked_passed_bytes_;
  Usage asked_old_bytes_;
  Usage asked_page_bytes_;
  Uplink uplink_{cap_};
};

}  // namespace tessera::neighbours
