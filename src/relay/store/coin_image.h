// The coin set after one block, as bytes: the form of checkpoints, of the base and of snapshots.
// It is a format version, an Anchor, and 72 bytes for each coin.
#pragma once

#include "ledger/coin.h"
#include "ledger/header_tree.h"

namespace tessera::store {

class CoinImage {
 public:
  CoinImage(const ledger::Anchor& anchor, const ledger::CoinSet& coins);
  // Afterwards the bytes depend on nothing but the block.
  void sort();

  // Nothing if the size is wrong. Throws InputError for an unknown version.
  static std::optional<CoinImage> from_bytes(Bytes bytes);

  ByteView bytes() const { return bytes_; }
  ledger::Anchor anchor() const;
  ledger::CoinSet coins() const;

 private:
  explicit CoinImage(Bytes bytes) : bytes_(std::move(bytes)) {}

  Bytes bytes_;
};

}  // namespace tessera::store
