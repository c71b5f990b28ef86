// The names of message types, for tables of results.
#pragma once

#include <string>

#include "wire/envelope.h"

namespace tessera::model {

// The name of its enumerator, such as "poll_reply". For a byte that has none, "0x7f".
std::string type_name(wire::Type type);

}  // namespace tessera::model
