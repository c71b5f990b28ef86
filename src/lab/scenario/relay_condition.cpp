#include "scenario/relay_condition.h"

namespace tessera::scenario {

RelayCondition condition_at(const Scenario& scenario, uint32_t relay, Duration at) {
  RelayCondition condition{.dead = false};
  const auto strike = [](Part part, bool& whole, std::array<bool, 2>& parts) {
    (part == Part::all ? whole : parts[part == Part::slow ? kSlowPart : kFastPart]) = true;
  };
  for (const Event& event : scenario.events) {
    if (!event.when.contains(at) || !has(event.relays, relay)) continue;
    if (const auto* kill = event.as<Kill>()) strike(kill->part, condition.dead, condition.killed);
    if (const auto* pause = event.as<Pause>())
      strike(pause->part, condition.frozen, condition.paused);
    if (const auto* clock = event.as<Clock>()) condition.skew_s += clock->skew_s;
  }
  return condition;
}

}  // namespace tessera::scenario
