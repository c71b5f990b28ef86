// A block's split (see head.h), as a choice among its transactions.
#pragma once

#include <functional>

#include "ledger/block.h"
#include "transfer/coding/range_set.h"
#include "wire/channel.h"
#include "wire/split.h"

namespace tessera::transfer {

class Split {
 public:
  static uint64_t token_of(const ledger::Hash& block) {
    return Reader(block.bytes).get<uint64_t>();
  }
  static size_t bytes_for(const ledger::Block& block) {
    return (block.transactions().size() + 7) / 8;
  }

  // It has no transaction, and sends nothing.
  Split() = default;
  // The pages' bits, end to end.
  explicit Split(Bytes bits) : bits_(std::move(bits)) {}
  Split(const ledger::Block& block, const std::function<bool(const ledger::BlockTx&)>& has);

  // The coinbase is never among them, since the sketch has it.
  RangeSet ranges(const ledger::Block& block) const;
  // Each page goes twice: its loss would cost all the clients of a relay their spare stripes.
  void send(wire::Channel& channel, const ledger::Hash& block) const;
  size_t datagrams() const {
    return 2 * ((bits_.size() + wire::Split::kPageBytes - 1) / wire::Split::kPageBytes);
  }

  auto operator<=>(const Split&) const = default;

 private:
  Bytes bits_;
};

}  // namespace tessera::transfer
