// Bytes that one of a relay's processes leaves for another in a memory file. A reader gets the
// whole of one writing, whenever either runs.
#pragma once

#include "base/bytes.h"

namespace tessera::settings {

void write_shared(int memory_file, ByteView bytes);
Bytes read_shared(int memory_file);

}  // namespace tessera::settings
