#include "check/roster_rule.h"

namespace tessera::check {
namespace {

void judge_edition(const PlannedDuties& duties, const History& history,
                   const scenario::Event& event, uint64_t serial, Findings& findings) {
  const scenario::Scenario& scenario = duties.plan.scenario;
  std::vector<Duration> taken(scenario.clients(), kForever);
  for (const Record& record : history) {
    if (record.kind != Record::Kind::roster || record.seq < serial) continue;
    if (record.who < taken.size()) taken[record.who] = std::min(taken[record.who], record.at);
  }
  for (uint32_t client = 0; client < taken.size(); ++client) {
    Spans served;
    for (const uint32_t relay :
         scenario::members(scenario::all_of(scenario.relays) & ~event.relays)) {
      served |= duties.ways_of(client).to_relay[relay] & duties.live[relay];
    }
    for (const Span& span : served& Span{event.when.begin, duties.plan.run.end}) {
      const Span due{span.begin, span.begin + scenario::kRosterDeadline};
      if (due.end > span.end || taken[client] <= due.end) continue;
      findings.missed(kRoster, "a client did not take a signed roster within 15 s", due.end,
                      taken[client], "client {}, serial {}: {}", client, serial,
                      lateness(due, taken[client]));
      break;
    }
  }
}

}  // namespace

void judge_rosters(const PlannedDuties& duties, const History& history, Findings& findings) {
  std::multimap<Duration, const scenario::Event*> revocations;
  for (const scenario::Event& event : duties.plan.scenario.events) {
    if (event.as<scenario::Revoke>()) revocations.emplace(event.when.begin, &event);
  }
  // A run begins with serial 1.
  for (uint64_t serial = 2; const auto& [at, event] : revocations) {
    judge_edition(duties, history, *event, serial++, findings);
  }
}

}  // namespace tessera::check
