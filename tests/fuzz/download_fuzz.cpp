// The input casts the suppliers and harms their datagrams. The download ends with the block.
#include "miner/miner.h"
#include "transfer/download_stage.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  tessera::transfer::DownloadModel(tessera::Script({data, size})).run();
  return 0;
}
