// What strangers share of a serving port: places for what they wait for, and rates.
#pragma once

#include "neighbours/usage.h"
#include "transfer/serve/places.h"

namespace tessera::neighbours {

using transfer::Places;

}  // namespace tessera::neighbours
