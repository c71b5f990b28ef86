// The input is a script of loads and reports of loss. The port keeps its rules.
#include "transfer/port_model.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  tessera::transfer::PortModel(tessera::Script({data, size})).run();
  return 0;
}
