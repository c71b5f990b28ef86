// The input is a script of true and false writes. The assembly keeps and blames as its model does.
#include "miner/miner.h"
#include "transfer/assembly_model.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  tessera::transfer::AssemblyModel(tessera::Script({data, size})).run();
  return 0;
}
