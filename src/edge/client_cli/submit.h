// `tessera-client submit`: gives block files to the relays, and says what became of each.
#pragma once

#include "runner/runner.h"

namespace tessera::client_cli {

inline constexpr int kExitRejected = 1;
inline constexpr int kExitNotSaved = 3;

// Checks every file before it sends any. Ends early at a block that is rejected or that no relay
// took, since the blocks after it usually build on it. Returns the exit code.
int submit(runner::Options options, const client::SubmitOptions& submit,
           const std::vector<std::filesystem::path>& files);

}  // namespace tessera::client_cli
