// A breakdown as the `time_went` part of summary.json, from which the tables are drawn too.
#pragma once

#include "check/breakdown.h"
#include "check/json.h"

namespace tessera::check {

// All that a client exchanged while it lacked a block, timed from the first block.
using ExchangesOf = std::function<std::vector<model::Exchange>(uint32_t client)>;

// How a host's cores had spent their time by some moment of the run. The kernel's work is mostly
// sending and receiving, and a virtual machine's own host may withhold its cores.
inline constexpr std::array kHostStates{"computing", "kernel", "disk", "withheld", "idle"};
struct HostTime {
  Duration at{};
  std::array<int64_t, kHostStates.size()> ticks{};
};
using HostTimes = std::vector<HostTime>;

// The key of a step or a floor.
std::string key_of_step(std::string_view step);
inline constexpr std::array kFloorKeys{"floor_ms", "forecast_floor_ms"};  // By Stock.

// `exchanges` may be empty.
Json describe_breakdown(const PlannedDuties& duties, const std::vector<BlockTiming>& timings,
                        const ExchangesOf& exchanges, std::span<const HostTimes> hosts);

}  // namespace tessera::check
