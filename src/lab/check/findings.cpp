#include "check/findings.h"

namespace tessera::check {

Violation& Findings::find(int promise, const std::string& rule) {
  for (Violation& violation : violations) {
    if (violation.promise == promise && violation.rule == rule) return violation;
  }
  return violations.emplace_back(Violation{promise, rule});
}

std::string when(Duration moment) {
  return moment >= kForever ? "never" : fmt::format("at {:.3f} s", to_seconds(moment));
}

std::string lateness(Span due, Duration done) {
  return fmt::format("due from {:.3f} s by {:.3f} s, done {}", to_seconds(due.begin),
                     to_seconds(due.end), when(done));
}

std::string client_name(const Conditions& conditions, uint32_t client) {
  return fmt::format("client {} ({})", client, conditions.clients[client].name);
}

Duration first_from(const Spans& spans, Duration moment) {
  const Spans later = spans & Span{moment};
  return later.empty() ? kForever : later.begin()->begin;
}

}  // namespace tessera::check
