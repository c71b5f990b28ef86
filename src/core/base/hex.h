// Hexadecimal text inside other text. bytes.h has to_hex() and from_hex().
#pragma once

#include "base/bytes.h"

namespace tessera {

// The three in a row. The digits are written once, where they belong.
std::string hex_between(std::string_view before, ByteView bytes, std::string_view after);

}  // namespace tessera
