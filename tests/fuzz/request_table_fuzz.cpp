// The input is a script of requests, withdrawals and waits. The table answers as its model does.
#include "transfer/request_table_model.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  tessera::transfer::RequestTableModel(tessera::Script({data, size})).run();
  return 0;
}
