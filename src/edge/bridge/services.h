// Which blocks a bridge tells a node that it serves (BIP 159): those that the relays hold.
#pragma once

#include <set>

#include "bridge/protocol.h"

namespace tessera::bridge {

class Services {
 public:
  // Nodes that refuse are told apart by their software's name.
  static constexpr size_t kMostAgents = 64;

  // From `lowest` up to `tip`, some relay holds every block.
  void set_held(ledger::Height lowest, ledger::Height tip);
  ledger::Height lowest() const { return lowest_; }
  // The bits of a version message. Nothing before set_held().
  std::optional<uint64_t> truth() const { return truth_; }

  // bcoin and btcd keep no connection of their own to a peer that lacks old blocks. So a node that
  // has refused the truth is told next time that the bridge has every block, if it has every block
  // that this node can still need.
  void on_refused(const Version& node);
  // Bitcoin Core keeps the connection, but fetches only the newest few blocks from such a peer. So
  // the same is told to a node that is further behind. It is not told to all: one that began at a
  // snapshot would ask for the blocks below that.
  bool truth_strands(ledger::Height node) const;
  uint64_t for_node(const Version& node) const;

 private:
  ledger::Height lowest_ = 0;
  ledger::Height tip_ = 0;
  std::optional<uint64_t> truth_;
  std::set<std::string> refusing_;
};

}  // namespace tessera::bridge
