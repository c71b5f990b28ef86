// A breakdown as the `time_went` part of summary.json, from which the tables are drawn too.
#pragma once

#include "check/breakdown.h"
#include "check/json.h"

namespace tessera::check {

// All that a client exchanged while it lacked a block, timed from the first block.
using ExchangesOf = std::function<std::vector<model::Exchange>(uint32_t client)>;

// The key of a step or a floor.
std::string key_of_step(std::string_view step);
inline constexpr std::array kFloorKeys{"floor_ms", "forecast_floor_ms"};  // By Stock.

// `exchanges` may be empty.
Json describe_breakdown(const PlannedDuties& duties, const std::vector<BlockTiming>& timings,
                        const ExchangesOf& exchanges);

}  // namespace tessera::check
