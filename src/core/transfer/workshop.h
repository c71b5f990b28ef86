// The name under which programs with an event loop of their own have known the assembler.
#pragma once

#include "transfer/assembler.h"

namespace tessera::transfer {

using Workshop = Assembler;

}  // namespace tessera::transfer
