// The input is a script of charges, refunds and waits. Places follow shares and debts.
#include "fastpath/order_model.h"
#include "miner/miner.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  tessera::fastpath::OrderModel(tessera::Script({data, size})).run();
  return 0;
}
