// What distinguishes one chain from another.
#pragma once

#include "ledger/header.h"

namespace tessera::ledger {

using Amount = int64_t;  // In hundred-millionths of a coin.
inline constexpr Amount kCoin = 100'000'000;
inline constexpr Amount kMaxMoney = 21'000'000 * kCoin;

inline constexpr uint32_t kNoWitnessTime = UINT32_MAX;

// Whose rule says which target a block must have.
enum class Difficulty : uint8_t {
  bitcoin,    // It changes every `retarget_interval` blocks, so anyone can check it.
  validator,  // Only the relays' external validators know. Others check `max_difficulty_step`.
};

struct ChainParams {
  std::string name;
  Header genesis;
  uint32_t max_block_bytes = 4'000'000;
  uint32_t max_block_weight = 0;  // 0: no limit.
  uint32_t pow_limit_bits = 0;    // The easiest target.
  uint32_t block_interval_s = 0;
  Height retarget_interval = 0;  // 0: the target never changes.
  Difficulty difficulty = Difficulty::bitcoin;
  // With Difficulty::validator, the most that a target differs from its parent's, as a factor
  // either way. So a header that no validator would take costs at least this fraction of a block.
  // Bitcoin's rule steps by 4, and a bound that is too tight stops the chain. 0: no bound.
  uint32_t max_difficulty_step = 16;
  uint32_t max_future_s = 2 * 60 * 60;
  int32_t min_version = 4;
  // BIP141 is in force for any block of this time or later. For an earlier one, only a node can
  // say.
  uint32_t witness_time = 0;
  Amount first_reward = 0;
  Height halving_interval = 0;  // 0: the reward never halves.
  Height maturity = 0;          // Blocks until a reward can be spent.

  Amount reward_at(Height height) const;

  static ChainParams tessera();
  static ChainParams regtest();
  // The preset of that name, if there is one.
  static std::optional<ChainParams> preset(std::string_view name);

  friend bool operator==(const ChainParams&, const ChainParams&) = default;
};

}  // namespace tessera::ledger
