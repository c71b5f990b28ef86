// The parts of a run as commands of their own, for relays that someone else starts.
//
// Each is given the same scenario and the same time for the first block, and writes a history in
// which times count from then by its own wall clock. So the hosts' clocks must agree.
#pragma once

#include "scenario/scenario.h"

namespace tessera::lab {

struct HostOptions {
  double start_s = 0;  // Since 1970.
  std::filesystem::path out;
  std::filesystem::path roster;
  std::string bind;
  uint32_t part = 0;  // This swarm runs the nodes whose numbers leave this remainder.
  uint32_t parts = 1;
  std::filesystem::path keys;  // A folder with pool.key, pool-1.key and so on.
  std::filesystem::path relay_config;
  std::filesystem::path faults;
  std::vector<std::filesystem::path> histories;
};

// Each returns the exit code.
int run_nodes(const scenario::Scenario& scenario, const HostOptions& options);
// Submits the chain's first blocks, then runs the pools, which mine the scenario's.
int run_pools(const scenario::Scenario& scenario, const HostOptions& options);
int collect_relay(const HostOptions& options);
int check_histories(scenario::Scenario scenario, const HostOptions& options);

}  // namespace tessera::lab
