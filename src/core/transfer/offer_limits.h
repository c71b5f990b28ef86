// How much a relay collects from one offerer at once. An offer beyond that is put off, so a
// submitter with many blocks stays within it.
#pragma once

#include "wire/statements.h"

namespace tessera::transfer {

// Bodies are counted in 64 KB, with a charge for each, so that small ones can be many.
inline size_t units_of(const wire::BlockInfo& info) { return (info.body_bytes >> 16) + 4; }
inline constexpr size_t kOffererUnits = 128;

}  // namespace tessera::transfer
