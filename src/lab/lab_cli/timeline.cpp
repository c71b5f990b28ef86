#include "lab_cli/timeline.h"

namespace tessera::lab {

check::Record lag_record(Duration at, std::string_view part, Duration lag) {
  return {.kind = check::Record::Kind::lag,
          .at = at,
          .amount = static_cast<uint64_t>(lag / 1us),
          .reason = std::string(part)};
}

void Timeline::add(scenario::Span span, const std::function<void(Duration)>& action) {
  for (const Duration at : {span.begin, span.end}) add(at, [=] { action(at); });
}

void Timeline::repeat(scenario::Span span, Duration period, const std::function<void()>& action) {
  for (Duration at = span.begin; at < span.end; at += period) add(at, action);
}

check::Record Timeline::run(const RunClock& clock, Duration end) {
  Duration worst_lag{};
  Duration worst_at{};
  for (const auto& [at, action] : actions_) {
    if (at > end) break;
    clock.venue().sleep_until(clock.instant(at));
    if (const Duration lag = clock.now() - at; lag > worst_lag) {
      worst_lag = lag;
      worst_at = at;
    }
    action();
  }
  clock.venue().sleep_until(clock.instant(end));
  return lag_record(worst_at, "timeline", worst_lag);
}

}  // namespace tessera::lab
