// The names of message types, for tables of results.
#pragma once

#include <string>

#include "wire/messages.h"

namespace tessera::model {

// The name of its enumerator, such as "poll_reply". For a byte that has none, "0x7f".
std::string type_name(wire::Type type);
std::string part_name(wire::Part part);

}  // namespace tessera::model
