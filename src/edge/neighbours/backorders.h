// The blocks that neighbours have asked a serving client about, and that it does not have in stock.
//
// 1. An asker is told when its block comes, or a side block would wait at each hop for the question
//    to be repeated. Askers have Places.
// 2. A block that the client itself is done with is fetched again for them, however old. So a
//    neighbour misses nothing that has left the stock, or that came before this client's start.
//    One whose header stays unknown may lie below the root, so older headers are read.
// 3. So many are under way at once as fit into the stock, and each keeps its turn until it has been
//    requested or has waited 5 s. The network with fewest goes first, and then the highest block,
//    since the lowest may be nowhere any more.
// 4. One that does not come rests, twice as long each time. Servers ask each other in turn, and
//    must not keep such a question going round.
// 5. What is fetched has a DailyBudget of its own, as large as the port's.
#pragma once

#include "neighbours/places.h"
#include "neighbours/serving_port.h"
#include "neighbours/stock.h"

namespace tessera::neighbours {

class Backorders {
 public:
  Backorders(const Setup& setup, Stock& stock, uint64_t bytes_per_day)
      : setup_(setup), stock_(stock), budget_(bytes_per_day, {}) {}

  void on_asked(const wire::Channel& asker, const ledger::Hash& hash, Instant now);
  void on_requested(const ledger::Hash& hash);
  // Returns those who wait for it.
  std::vector<wire::Channel> on_block(const ledger::Block& block, Instant now);
  Instant advance(Instant now, WallTime wall);

  bool wants(const ledger::Entry& entry) const {
    return turns_.contains(entry.hash) && !stock_.holds(entry.hash);
  }

 private:
  struct Order {
    wire::Channel channel;
    ledger::Hash block;
    Instant expires;
    Instant first_asked;
  };
  struct Turn {
    wire::Network network = 0;
    Instant ends;
    size_t bytes = 0;  // of the largest block, until its own has come
  };
  struct Rest {
    Duration length{};
    Instant ends;
  };

  Instant end_turns(Instant now);
  void rest(const ledger::Hash& hash, Instant now);
  bool has_room() const;
  bool begin_turn(Instant now);

  const Setup& setup_;
  Stock& stock_;
  DailyBudget budget_;
  Places<Order> orders_{256};
  std::map<ledger::Hash, Turn> turns_;
  std::map<ledger::Hash, Rest> rests_;
  bool changed_ = false;  // Another turn may be possible.
};

}  // namespace tessera::neighbours
