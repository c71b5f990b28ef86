// The forms of `tessera-client report`.
#pragma once

#include <nlohmann/json.hpp>

#include "bridge/gain_log.h"

namespace tessera::client_cli {

// A figure that rests on no block is null.
nlohmann::ordered_json sum_up(const std::vector<bridge::Gain>& gains, WallTime since);
std::string describe_gains(const nlohmann::ordered_json& sums);
std::string to_csv(const std::vector<bridge::Gain>& gains);

}  // namespace tessera::client_cli
