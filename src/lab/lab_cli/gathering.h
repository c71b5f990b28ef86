// The end of a run on several hosts: part 0 gathers what each has seen and used, and judges it all.
#pragma once

#include "lab_cli/output/results.h"
#include "lab_cli/part.h"

namespace tessera::lab {

struct PartResults {
  check::History history;
  check::Measurements measured;
  OperatorsView operators;
  Part::Usage usage;
};

// All parts call it, and it returns the same exit code to each. Part 0 publishes the results, with
// every relay's log.
int publish_together(Part& part, const scenario::Plan& plan, const std::filesystem::path& out,
                     const std::filesystem::path& scratch, PartResults own);

}  // namespace tessera::lab
