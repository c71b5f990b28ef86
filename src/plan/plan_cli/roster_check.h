// What `tessera-plan routers --roster` adds: whether the sheet covers the roster, and its ROAs.
#pragma once

#include "base/time.h"
#include "plan_cli/output.h"
#include "plan_cli/router_sites.h"
#include "wire/roster.h"

namespace tessera::plan {

// Throws InputError, and names them all, if any of the roster's addresses is in no relay's prefix:
// no pin or ROA would guard it. A mesh address may also be on a link of the sheet's. Returns what
// may be meant, as sentences: prefixes that no relay uses or that get no ROA, and relays with no
// pin between them.
std::vector<std::string> check_against(const std::vector<RouterSite>& sites,
                                       const wire::Roster& roster);

// Of each /24 and /48, as rpki-client writes them.
Json roas_of(const std::vector<RouterSite>& sites, WallTime now);

}  // namespace tessera::plan
