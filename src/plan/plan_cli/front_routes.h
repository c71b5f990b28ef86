// BIRD 2 configuration by which a site's router divides its shared addresses among the fronts that
// are ready. Each announces them by iBGP, and BFD withdraws a dead machine's within a second.
#pragma once

#include "plan_cli/router_sites.h"

namespace tessera::plan {

// For the router. Empty if the site has no fronts.
std::string sessions_with_fronts(const RouterSite& site);
std::string file_of_front(const RouterSite& site, const Address& front);

}  // namespace tessera::plan
