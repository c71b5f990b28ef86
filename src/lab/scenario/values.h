// The kinds of value that several tables of a scenario file share.
#pragma once

#include "config/toml.h"
#include "scenario/scenario.h"

namespace tessera::scenario {

// A run's records are held in memory, so a day is already generous.
inline constexpr double kLongestSeconds = 86'400;

Duration read_seconds(const config::Value& value, double least = 0);
// A number, or [low, high].
Range read_range(const config::Table& table, std::string_view key, double least, double most);
std::vector<uint32_t> read_relay_list(const config::Value& value, uint32_t relays);
RelaySet read_relay_set(const config::Value& value, uint32_t relays);
// The table's `relays`, or all.
RelaySet read_relays(const config::Table& table, uint32_t relays);
std::optional<size_t> read_block_bytes(const config::Table& table);
// The flaws that a poison kind stands for. `also` names the kinds that the caller has handled.
std::vector<miner::Flaw> read_flaws(const config::Value& value, std::string_view also = "");

// `names` are in the order of the enumeration.
template <class Enum>
Enum read_choice(const config::Table& table, std::string_view key, const config::Keys& names,
                 Enum fallback) {
  const std::optional<config::Value> value = table.find(key);
  if (!value) return fallback;
  return static_cast<Enum>(std::ranges::find(names, value->one_of(names)) - names.begin());
}

// Appends the [[event]] tables. The scenario's sizes and classes must have been read.
void read_events(const config::Table& top, Scenario& scenario);

}  // namespace tessera::scenario
