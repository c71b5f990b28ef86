// Makes a block break exactly one rule.
#pragma once

#include "miner/assembly.h"
#include "miner/wallet.h"

namespace tessera::miner {

// Room to leave in a block for flawed_transactions().
inline constexpr size_t kFlawBytes = 400;

// The transactions to add at the block's end, if the flaw needs any. None pays a fee.
std::vector<Bytes> flawed_transactions(Flaw flaw, Wallet& wallet, const OwnCoin& parents_reward);

// Applies the flaws that lie in the header or the coinbase.
void spoil(BlockParts& parts, Flaw flaw, const ledger::ChainParams& params, uint32_t median_time);

}  // namespace tessera::miner
