// A transaction that is planned but not yet signed. Its txid is fixed already, so a whole block
// can be planned in order and then signed in parallel.
#pragma once

#include "ledger/transaction.h"

namespace tessera::miner {

// Every miner uses the same keys, numbered from 0.
inline constexpr uint32_t kKeys = 256;
Bytes script_paying(uint32_t key);

// An output whose script starts with this holds data and cannot be spent.
inline constexpr uint8_t kOpReturn = 0x6a;

struct OwnCoin {
  ledger::OutPoint at;
  uint32_t key = 0;
  ledger::Amount value = 0;
};

struct Draft {
  struct Output {
    ledger::Amount value = 0;
    Bytes script;
  };

  std::vector<OwnCoin> inputs;
  std::vector<Output> outputs;
  Bytes input_script;  // This and `sequence` go into every input.
  uint32_t sequence = UINT32_MAX;
  uint32_t lock_time = 0;

  // Points into this draft, and has no witnesses.
  ledger::TxFields fields() const;
  ledger::Hash txid() const;
  ledger::Amount fee() const;
  Bytes sign() const;
};

// Signed sizes. A signature has 71 or 72 bytes, rarely fewer.
inline constexpr double kBytesPerTransaction = 12;
inline constexpr double kBytesPerInput = 148.5;
inline constexpr double kBytesPerOutput = 31;

}  // namespace tessera::miner
