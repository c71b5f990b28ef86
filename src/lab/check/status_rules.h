// The four rows of P8: when a client must say stale, must not say fresh, and must say fresh.
#pragma once

#include "check/findings.h"

namespace tessera::check {

void judge_statuses(const Duties& duties, Findings& findings);

}  // namespace tessera::check
