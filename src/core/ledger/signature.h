// ECDSA signatures on P2WPKH spends (BIP141, BIP143, BIP66), with every hash type.
//
// An outpoint fixes its coin's owner and value, so the verdict depends on the transaction's bytes
// alone, and can be remembered by wtxid.
#pragma once

#include "ledger/rules.h"

namespace tessera::ledger {

inline constexpr uint8_t kSighashAll = 1;

// Const members are safe to call concurrently.
class TxSignatures {
 public:
  explicit TxSignatures(TxFields tx);

  // What the owner of `coin` signs to spend it in this input.
  Hash digest(size_t input, const Coin& coin, uint8_t hash_type) const;
  // `none`, `unsupported_spend`, `wrong_key` or `bad_signature`.
  Violation verify(size_t input, const Coin& coin) const;

 private:
  TxFields tx_;
  Hash outpoints_;
  Hash sequences_;
  Hash outputs_;
};

}  // namespace tessera::ledger
