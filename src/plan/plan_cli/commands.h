// The commands of tessera-plan. Each throws InputError for bad input.
#pragma once

#include "plan_cli/inputs.h"
#include "plan_cli/threat.h"
#include "routing/synthetic.h"
#include "transfer/push/daily_need.h"

namespace tessera::plan {

using Names = std::vector<std::string>;

struct HijackCommand {
  Inputs inputs;
  std::string victim;
  std::string attacker;
  routing::AttackKind kind = routing::AttackKind::kSamePrefix;
  Names validating;
  Names pinning;
  std::optional<std::string> from;
  Output run() const;
};

struct PlaceCommand {
  Inputs inputs;
  uint32_t relays = 8;
  std::optional<uint32_t> connectivity;
  Names required;
  Names excluded;
  Names allowed;
  bool pinned = false;
  Threat threat;
  Output run() const;
};

struct ScoreCommand {
  Inputs inputs;
  Names relays;
  Threat threat;
  Output run() const;
};

struct AdviseCommand {
  Inputs inputs;
  Names relays;
  double tolerated_percent = 0;
  bool no_renting = false;
  std::optional<std::string> nodes;
  uint32_t servers = 36;
  Threat threat;
  Output run() const;
};

struct CompareCommand {
  Inputs inputs{.topology = std::string(kSynthetic)};
  uint32_t relays = 8;
  uint32_t nodes = 14000;
  uint32_t pools = 350;
  routing::HijackOrder order{.prefixes = 48, .cut_mining_percent = 40};
  Output run() const;
};

struct TopologyCommand {
  Inputs inputs;
  uint32_t ases = routing::kSyntheticAses;
  std::optional<std::string> write;
  Output run() const;
};

struct CapacityCommand {
  uint32_t clients = 14350;
  uint32_t relays = 8;
  uint32_t fronts_per_relay = 1;
  uint32_t block_bytes = 1'500'000;
  double port_mbit = 10'000;
  std::optional<double> port_packets_per_s;
  double deadline_s = 5;
  double interval_s = 30;
  double known_tx_percent = 0;
  double ipv6_percent = 0;
  double serving_percent = 0;
  double serve_mbit = 200;
  double serve_gb_per_day = transfer::kUsualGbPerDay;
  bool no_forecasts = false;
  Output run() const;
};

struct RoutersCommand {
  std::string sites;
  std::string out;
  std::optional<std::string> roster;
  Output run() const;
};

}  // namespace tessera::plan
