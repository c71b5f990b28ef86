// The three files that a run leaves.
#pragma once

#include "lab_cli/operators_view.h"

namespace tessera::lab {

// Makes the folder, and removes an earlier run's results so that they cannot pass for this one's.
void prepare_results(const std::filesystem::path& out);
struct Outcome {
  int exit_code = 0;
  std::string sentence;
};
// Judges the history, writes the files, and prints the closing table.
Outcome publish_results(const std::filesystem::path& out, const scenario::Plan& plan,
                        check::History history, const check::Measurements& measured = {},
                        const OperatorsView* operators = nullptr);
// For a run that could not be played to its end: a summary that says only why.
void publish_failure(const std::filesystem::path& out, const scenario::Scenario& scenario,
                     const std::string& reason);

}  // namespace tessera::lab
