// What `tessera-relay paths` shows.
#pragma once

#include "overview/overview.h"
#include "overview/views/document.h"

namespace tessera::overview {

// An entry for each address of each relay. It also counts as lost if an incident that lasts blames
// its prefix. `wall` is the same moment as `now`.
Json paths_of(const Overview& overview, Instant now, WallTime wall);
// The `relay` and `prefix` of those that are lost, each once.
Json lost_prefixes_of(const Overview& overview, Instant now);
Document describe_paths(const Json& paths);

}  // namespace tessera::overview
