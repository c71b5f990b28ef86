// Judges a history against the promises P1 to P8. docs/lab.md states each rule.
//
// It reads no clock and no file, so a run, a merge of several hosts' histories and a test all get
// the same verdict from the same records.
#pragma once

#include "check/findings.h"

namespace tessera::check {

// The history is the one that the duties were made from. Violations are in order of time.
Findings judge(const Duties& duties, const History& history);

}  // namespace tessera::check
