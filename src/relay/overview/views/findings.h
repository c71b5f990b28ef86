// What the operator's commands find in a record, as JSON. The text for a terminal and the page are
// drawn from that, so the three cannot disagree. docs/monitoring.md lists the fields.
#pragma once

#include <nlohmann/json.hpp>

#include "overview/record.h"

namespace tessera::overview {

using Json = nlohmann::ordered_json;

// `prefix` and `asn`.
Json place_of(const Prefix& prefix);
// Only the record's clock is used.
Json incident_of(const Record& record, const Incident& incident);
// Those that have lasted into the last `span`, the newest first.
Json incidents_of(const Record& record, Duration span = kHistory);
// Nothing if it is not kept.
std::optional<Json> block_of(const Record& record, const ledger::Hash& hash);
// Where blocks are summed by the hour, an hour counts if most of it is in the span.
Json report_of(const Record& record, Duration span);

// Whatever is not UTF-8 is replaced.
std::string to_text(const Json& json, int indent = 2);

}  // namespace tessera::overview
