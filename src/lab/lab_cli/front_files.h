// The settings and keys of the fronts that have machines to themselves.
#pragma once

#include "lab_cli/relays.h"

namespace tessera::lab {

std::filesystem::path front_file(const scenario::Scenario& scenario,
                                 const deployment::Deployment& deployment, uint32_t machine);
// It also lists them in their relays' settings.
void write_front_files(const scenario::Scenario& scenario, const deployment::Deployment& deployment,
                       const RelayOptions& options);
// What a relay's settings and its fronts' have in common. It ends in the [lab] table.
std::string serving_settings(const scenario::Scenario& scenario, uint32_t relay,
                             const RelayOptions& options);

}  // namespace tessera::lab
