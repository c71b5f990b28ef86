// Notices when a node stays behind the relays' tip.
#pragma once

#include "bridge/ports.h"

namespace tessera::bridge {

class LagWatch {
 public:
  // The time in which the relays owe a block to every client.
  static constexpr Duration kLimit = 5s;

  explicit LagWatch(RelayPort& relays) : relays_(relays) {}

  // `node_work` is the most that the node has shown. Returns whether to ask it for more proof.
  // The operator is told only if it `is_node`.
  bool advance(const ledger::Work& node_work, bool is_node, Instant now);
  void reset() {
    awaited_.reset();
    lags_ = false;
  }
  bool lags() const { return lags_; }

 private:
  struct Awaited {
    ledger::Work work;
    ledger::Height height = 0;
    Instant since;
  };

  RelayPort& relays_;
  std::optional<Awaited> awaited_;
  Instant asked_{};
  bool lags_ = false;
};

}  // namespace tessera::bridge
