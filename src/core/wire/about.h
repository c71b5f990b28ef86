// What a relay tells its peers of itself, for their operators. Nothing acts on it.
#pragma once

#include "wire/codec.h"
#include "wire/envelope.h"

namespace tessera::wire {

struct About {
  static constexpr Type kType = Type::about;
  std::array<uint8_t, 4> roster{};  // the start of a hash of its roster
  List<char, 32> version;
  TESSERA_FIELDS(roster, version)
};

}  // namespace tessera::wire
