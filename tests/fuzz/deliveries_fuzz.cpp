// The input is a script of blocks, forks, verdicts, new trees and restarts. No block is skipped.
#include "client/deliveries_model.h"
#include "miner/miner.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  tessera::client::DeliveriesModel(tessera::Script({data, std::min<size_t>(size, 1000)})).run();
  return 0;
}
