// The three files that a run leaves.
#pragma once

#include "lab_cli/operators_view.h"

namespace tessera::lab {

// Makes the folder, and removes an earlier run's results so that they cannot pass for this one's.
void prepare_results(const std::filesystem::path& out);
// Judges the history, writes the files, prints the closing table, and returns the exit code.
int publish_results(const std::filesystem::path& out, const scenario::Plan& plan,
                    check::History history, const check::Measurements& measured = {},
                    const OperatorsView* operators = nullptr);

}  // namespace tessera::lab
