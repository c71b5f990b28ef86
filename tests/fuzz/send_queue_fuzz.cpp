// The input is a script of requests, pushes and waits. The queue sends what its model does.
#include "miner/miner.h"
#include "transfer/send_queue_model.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  tessera::transfer::SendQueueModel(tessera::Script({data, size})).run();
  return 0;
}
