// Judges a history against the promises P1 to P8, for the lab and the simulator alike.
// docs/promises.md states each rule.
//
// It reads no clock and no file, so a run, a merge of several hosts' histories and a test all get
// the same verdict from the same records.
#pragma once

#include "check/findings.h"

namespace tessera::check {

// The history is the one that the duties were made from. Violations are in order of time.
Findings judge(const Duties& duties, const History& history);

// Its parts. What must never happen, whatever the faults:
void judge_safety(const Conditions& conditions, const Facts& facts, const History& history,
                  Findings& findings);
// P4's restart rule, and that a live relay advertises.
void judge_restarts(const Duties& duties, const History& history, Findings& findings);
// The deadlines of P1, P2, P3 and P7.
void judge_deliveries(const Duties& duties, Findings& findings);
// P8: what each client said of itself, against what it could hear.
void judge_statuses(const Duties& duties, Findings& findings);

}  // namespace tessera::check
