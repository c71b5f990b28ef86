#include "check/checker.h"

namespace tessera::check {

Findings judge(const Duties& duties, const History& history) {
  Findings findings;
  judge_deliveries(duties, findings);
  judge_safety(duties.conditions, duties.facts, history, findings);
  judge_restarts(duties, history, findings);
  judge_statuses(duties, findings);
  findings.sort();
  return findings;
}

}  // namespace tessera::check
