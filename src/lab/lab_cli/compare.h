// `tessera-lab compare`: one hijack, run against three placements of the relays.
#pragma once

#include "lab_cli/run.h"

namespace tessera::lab {

// Each run's results go into a folder of its own inside `options.out`. Returns the worst exit code.
int compare_placements(scenario::Scenario scenario, const RunOptions& options);

}  // namespace tessera::lab
