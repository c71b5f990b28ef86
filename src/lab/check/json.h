// How summary.json writes its numbers.
#pragma once

#include <cmath>
#include <nlohmann/json.hpp>

#include "scenario/spans.h"

namespace tessera::check {

using Json = nlohmann::ordered_json;

inline double rounded(double value) { return std::round(value * 100) / 100; }
inline double to_ms(Duration duration) { return rounded(to_seconds(duration) * 1000); }
// Null for a moment that never comes.
inline Json ms_since(Duration start, Duration moment) {
  return moment < scenario::kForever ? Json(to_ms(moment - start)) : Json();
}

}  // namespace tessera::check
