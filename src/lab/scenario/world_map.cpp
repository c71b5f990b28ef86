#include "scenario/world_map.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <numbers>

#include "base/error.h"
#include "routing/sheet.h"

namespace tessera::scenario {
namespace {

constexpr double kEarthRadiusKm = 6371;
// Light in glass needs 0.01 ms for a kilometre there and back, and cables are half as long again as
// the great circle.
constexpr double kRttMsPerKm = 0.015;
constexpr double kRegionRadiusKm = 200;
constexpr double kRadiansPerDegree = std::numbers::pi / 180;

// The place that is `angle` radians away, in the direction `bearing`.
Place moved(const Place& from, double angle, double bearing) {
  const auto& [x, y, z] = from.xyz;
  const double longitude = std::atan2(y, x);
  const std::array east{-std::sin(longitude), std::cos(longitude), 0.0};
  const std::array north{-z * east[1], z * east[0], std::hypot(x, y)};
  Place to;
  for (size_t axis = 0; axis < to.xyz.size(); ++axis) {
    to.xyz[axis] =
        from.xyz[axis] * std::cos(angle) +
        (north[axis] * std::cos(bearing) + east[axis] * std::sin(bearing)) * std::sin(angle);
  }
  return to;
}

}  // namespace

Place Place::at(double latitude, double longitude) {
  const double up = latitude * kRadiansPerDegree;
  const double around = longitude * kRadiansPerDegree;
  return {{std::cos(up) * std::cos(around), std::cos(up) * std::sin(around), std::sin(up)}};
}

double distance_km(const Place& a, const Place& b) {
  const auto squared = [&](size_t axis) {
    return (a.xyz[axis] - b.xyz[axis]) * (a.xyz[axis] - b.xyz[axis]);
  };
  const double chord = std::sqrt(squared(0) + squared(1) + squared(2));
  return 2 * kEarthRadiusKm * std::asin(std::min(chord / 2, 1.0));
}

Duration fibre_rtt(const Place& a, const Place& b) {
  return from_seconds(distance_km(a, b) * kRttMsPerKm / 1000);
}

Place WorldMap::draw_client(Dice& dice) const {
  const double mark = dice.unit() * regions.back().weight_so_far;
  const Region& region = *std::ranges::lower_bound(regions, mark, {}, &Region::weight_so_far);
  const double km = kRegionRadiusKm * std::sqrt(dice.unit());
  return moved(region.centre, km / kEarthRadiusKm, 2 * std::numbers::pi * dice.unit());
}

WorldMap read_map(const std::filesystem::path& file, uint32_t relays) {
  const routing::Sheet sheet(file, "role");
  WorldMap map;
  double weights = 0;
  for (const routing::Sheet::Row& row : sheet.rows()) {
    const Place place = Place::at(sheet.signed_number(row, sheet.column("latitude"), 90),
                                  sheet.signed_number(row, sheet.column("longitude"), 180));
    const std::string role = boost::to_lower_copy(row.cells[sheet.column("role")]);
    if (role == "relay") {
      map.relays.push_back(place);
    } else if (role != "clients") {
      sheet.fail(row, sheet.column("role"), "relay or clients");
    } else if (const double weight = sheet.amount(row, sheet.column("weight")); weight > 0) {
      map.regions.push_back({place, weights += weight});
    }
  }
  if (map.relays.size() < relays) {
    throw InputError("{}: it has {} relay rows, and the scenario has {} relays", file.string(),
                     map.relays.size(), relays);
  }
  if (map.regions.empty())
    throw InputError("{}: no clients row has a weight above 0", file.string());
  return map;
}

}  // namespace tessera::scenario
