// The input is a script of questions, answers and waits. The client stays within its budget.
#include "client/egress_model.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  tessera::client::EgressModel(tessera::Script({data, size})).run();
  return 0;
}
