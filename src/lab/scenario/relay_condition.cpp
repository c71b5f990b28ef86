#include "scenario/relay_condition.h"

namespace tessera::scenario {
namespace {

// The feed of a relay's own front has no link to cut, so the process that reads it stands still.
void strike_front(FrontFault::Kind kind, bool own, RelayCondition& condition) {
  if (kind == FrontFault::Kind::cut_feed) {
    (own ? condition.paused[kFrontPart] : condition.feed_cut) = true;
  } else if (own) {
    auto& parts = kind == FrontFault::Kind::kill ? condition.killed : condition.paused;
    parts[kFastPart] = parts[kFrontPart] = true;
  } else {
    (kind == FrontFault::Kind::kill ? condition.dead : condition.frozen) = true;
  }
}

}  // namespace

RelayCondition condition_at(const Scenario& scenario, uint32_t machine, Duration at) {
  RelayCondition condition{.dead = false};
  const uint32_t front = scenario.front_of(machine);
  const auto strike = [&](Part part, bool& whole, std::array<bool, kParts>& parts) {
    if (part == Part::slow && front > 0) return;
    (part == Part::all ? whole : parts[part == Part::slow ? kSlowPart : kFastPart]) = true;
  };
  for (const Event& event : scenario.events) {
    if (!event.when.contains(at) || !has(event.relays, scenario.relay_of(machine))) continue;
    if (const auto* kill = event.as<Kill>()) strike(kill->part, condition.dead, condition.killed);
    if (const auto* pause = event.as<Pause>())
      strike(pause->part, condition.frozen, condition.paused);
    if (const auto* fault = event.as<FrontFault>(); fault && has(event.fronts, front))
      strike_front(fault->kind, front == 0, condition);
    if (const auto* clock = event.as<Clock>(); clock && front == 0)
      condition.skew_s += clock->skew_s;
  }
  return condition;
}

}  // namespace tessera::scenario
