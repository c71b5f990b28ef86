// Plans payments among the miner's own keys.
//
// The coins form a queue: payments spend the oldest and add their outputs at the end, about as
// many as they spent. The mix has 1.75 inputs and 375 bytes a transaction, with a long tail.
#pragma once

#include <deque>
#include <random>

#include "miner/draft.h"

namespace tessera::miner {

// A block needs about one coin for this many of its bytes.
inline constexpr size_t kBytesPerCoin = 200;

// Units of fee for each byte, drawn evenly on a logarithmic scale.
struct FeeRates {
  double least = 0;
  double most = 0;
};

class Wallet {
 public:
  // The number of coins is steered towards `level`.
  Wallet(std::deque<OwnCoin> coins, size_t level, uint64_t seed,
         uint32_t bytes_per_unit_of_fee = 32)
      : old_(std::move(coins)),
        level_(level),
        bytes_per_unit_of_fee_(bytes_per_unit_of_fee),
        random_(seed) {}

  // From now on, in place of the one rate.
  void pay_at(FeeRates rates) { rates_ = rates; }
  // Once signed they take at most `bytes`, and only a few hundred less.
  std::vector<Draft> plan(size_t bytes, bool huge);
  // A wallet with up to `count` of the coins that this one started with.
  Wallet split_off(size_t count);
  // A draft that moves one coin, and whose output the wallet will not spend.
  Draft give_away();

  // What is left of the coins that it started with, and of those made since.
  const std::deque<OwnCoin>& old_coins() const { return old_; }
  const std::deque<OwnCoin>& new_coins() const { return new_; }

 private:
  struct Shape {
    size_t inputs = 1;
    size_t outputs = 1;
    size_t data_bytes = 0;

    double bytes() const;
  };

  size_t size() const { return old_.size() + new_.size(); }
  size_t between(size_t low, size_t high) { return low + random_() % (high - low + 1); }
  Shape draw_shape(bool huge);
  OwnCoin take(bool newest);
  ledger::Amount draw_fee(double bytes);
  Draft pay(Shape shape);

  std::deque<OwnCoin> old_;
  std::deque<OwnCoin> new_;
  size_t level_;
  uint32_t bytes_per_unit_of_fee_;
  std::optional<FeeRates> rates_;
  std::mt19937_64 random_;  // Its raw output is the same with every standard library.
};

}  // namespace tessera::miner
