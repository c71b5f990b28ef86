// Scenarios and plans from text.
#pragma once

#include "scenario/plan.h"
#include "support/scratch.h"

namespace tessera::scenario {

inline Scenario scenario_of(std::string_view text) {
  return read_scenario(Scratch().write("test.toml", text));
}
inline Plan plan_of(std::string_view text) { return draw_plan(scenario_of(text)); }

inline std::ostream& operator<<(std::ostream& out, const Span& span) {
  return out << to_seconds(span.begin) << ".." << to_seconds(span.end);
}

}  // namespace tessera::scenario
