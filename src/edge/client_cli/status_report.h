// What `tessera-client status` shows: as JSON, which is also what a running client hands over, and
// as text.
#pragma once

#include <nlohmann/json.hpp>

#include "bridge/bridge.h"
#include "runner/runner.h"

namespace tessera::client_cli {

// `state`, with `reason` and `detail` if anything is wrong.
nlohmann::ordered_json to_json(const client::Diagnosis& diagnosis);
nlohmann::ordered_json to_json(const client::Risk& risk);
nlohmann::ordered_json to_json(const runner::Trouble& trouble);
nlohmann::ordered_json status_report(const runner::Snapshot& snapshot);
nlohmann::ordered_json status_report(const runner::Snapshot& snapshot,
                                     const bridge::Summary& bridge);
std::string as_text(const nlohmann::ordered_json& report);

}  // namespace tessera::client_cli
