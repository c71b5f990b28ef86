// The input is a script of wishes, answers and waits. The table decides as its model does.
#include "transfer/table_model.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (!tessera::transfer::TableModel().run({data, size})) std::abort();
  return 0;
}
