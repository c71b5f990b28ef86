// A client with a path to a live relay takes a signed roster within 15 s.
#pragma once

#include "check/findings.h"
#include "check/planned.h"

namespace tessera::check {

void judge_rosters(const PlannedDuties& duties, const History& history, Findings& findings);

}  // namespace tessera::check
