#include "wire/ways.h"

namespace tessera::wire {

bool Ways::corrects(Ways told) const {
  for (RelayId relay = 0; relay < kPlaces && told.bits != bits; ++relay) {
    const uint32_t was = told.nearness(relay);
    const uint32_t is = nearness(relay);
    if (was == kDirect ? is < was : was < std::min(is, kDirect - 1)) return true;
  }
  return false;
}

}  // namespace tessera::wire
