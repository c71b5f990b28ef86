// Gets the transactions that one node announces. Unless the operator allows it to ask as a peer, it
// leaves them to TransactionReader. Otherwise it asks for a portion at a time.
//
// btcd scores each getdata by 99 for 50,000 items, rounded down, and bans at 100: a whole mempool
// at once gets the bridge banned, and 500 items score nothing. A node also answers in order, so a
// request for a block waits behind no more than two portions.
#pragma once

#include <unordered_set>

#include "bridge/ports.h"

namespace tessera::bridge {

class TransactionCollector {
 public:
  static constexpr size_t kPortion = 500;
  // A full mempool of Bitcoin Core's. Beyond it, announcements are ignored.
  static constexpr size_t kMostWaiting = 300'000;
  // A node need not answer.
  static constexpr Duration kPatience = 1s;

  TransactionCollector(NodePort& node, RelayPort& relays, bool may_ask)
      : node_(node), relays_(relays), may_ask_(may_ask) {}

  // A node lists its mempool, secrets included, just as it announces, and at no set time. So from
  // now on nothing counts as announced.
  void ask_for_mempool();
  void on_announced(const ledger::Hash& txid);
  void on_missing(const ledger::Hash& txid, Instant now) { take_answer(txid, now); }
  // Throws Hangup.
  void on_transaction(Bytes bytes, Instant now);

  void advance(Instant now);

 private:
  void take_answer(const ledger::Hash& txid, Instant now);

  NodePort& node_;
  RelayPort& relays_;
  const bool may_ask_;
  std::deque<ledger::Hash> waiting_;
  std::unordered_set<ledger::Hash> asked_;
  Instant progressed_{};
  bool asked_for_mempool_ = false;
};

}  // namespace tessera::bridge
