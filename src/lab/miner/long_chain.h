// The `tessera` chain with almost no work, so that years of it can be mined in seconds.
#pragma once

#include "ledger/params.h"

namespace tessera::miner {

inline ledger::ChainParams long_chain_params() {
  const ledger::ChainParams regtest = ledger::ChainParams::regtest();
  ledger::ChainParams params = ledger::ChainParams::tessera();
  params.name = regtest.name;
  params.genesis = regtest.genesis;
  params.pow_limit_bits = regtest.pow_limit_bits;
  params.retarget_interval = 0;
  return params;
}

}  // namespace tessera::miner
