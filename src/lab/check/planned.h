// The duties in a run of the lab, whose conditions follow from its plan and from whom each client
// knew. One rule looks further: a relay that lost its disk is not live until the work that it had
// announced exists somewhere.
#pragma once

#include "check/duties.h"

namespace tessera::check {

// What only a plan tells, such as round trips and hijacks.
struct PlannedWays {
  PlannedWays(const scenario::Plan& run_plan, const Facts& facts);

  const scenario::Plan& plan;
  scenario::Reach reach;
  scenario::Chains chains;
};

struct PlannedDuties : PlannedWays, Duties {
  // Both must outlive it.
  PlannedDuties(const scenario::Plan& run_plan, const Facts& run_facts);
};

}  // namespace tessera::check
