// Where on Earth relays and clients are, and how long light takes between them.
#pragma once

#include <array>
#include <filesystem>
#include <vector>

#include "base/time.h"
#include "model/dice.h"

namespace tessera::scenario {

using model::Dice;

// A unit vector from the Earth's centre. Without a map, everyone is at the same place.
struct Place {
  std::array<double, 3> xyz{1, 0, 0};

  static Place at(double latitude, double longitude);  // In degrees.
};

// Along the great circle.
double distance_km(const Place& a, const Place& b);
// The round trip through fibre, without either end's access time.
Duration fibre_rtt(const Place& a, const Place& b);
inline constexpr Duration kRelayAccess = 500us;

struct WorldMap {
  struct Region {
    Place centre;
    double weight_so_far = 0;  // Its own, and that of the regions before it.
  };
  std::vector<Place> relays;
  std::vector<Region> regions;

  // Within 200 km of a region that is drawn by weight.
  Place draw_client(Dice& dice) const;
};

// A CSV file with the columns role, latitude, longitude and weight. Throws InputError, with the
// line, for a bad one, and if it has too few relays or no clients.
WorldMap read_map(const std::filesystem::path& file, uint32_t relays);

}  // namespace tessera::scenario
