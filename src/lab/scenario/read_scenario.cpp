#include <fmt/format.h>

#include <cmath>
#include <numeric>

#include "base/files.h"
#include "scenario/values.h"
#include "wire/roster.h"

namespace tessera::scenario {
namespace {

using config::Table;
using config::Value;

constexpr uint32_t kMostNodes = 2'000'000;
constexpr uint32_t kMostPools = 10'000;
constexpr uint32_t kMostBlocks = 100'000;
constexpr uint32_t kMostAddresses = 8;
constexpr uint32_t kMostSiteAddresses = 16;  // A client uses no more of one relay's.
constexpr uint32_t kMostSilentServers = 65'000;
constexpr int kMostBases = 8;
constexpr double kLongestRttMs = 60'000;
constexpr double kMostUnminedPercent = 1000;
constexpr double kLeastMbit = 0.001;
constexpr double kMostMbit = 1'000'000;
constexpr double kMostPacketsPerS = 100'000'000;
// Three shares of 0.33 are meant as a whole.
constexpr double kShareTolerance = 0.015;

config::Keys class_keys(config::Keys keys) {
  keys.insert(keys.end(), {"name", "rtt_ms", "access_ms", "loss_percent", "downlink_mbit",
                           "uplink_mbit", "mtu", "known_tx_percent", "relays",
                           "clients_per_address", "addresses", "join_at_s", "knows_chain"});
  return keys;
}

ClientClass& add_class(const Table& table, Scenario& scenario, bool pool) {
  ClientClass group{.name = table.get("name", fmt::format("class {}", scenario.classes.size())),
                    .pool = pool,
                    .rtt_ms = read_range(table, "rtt_ms", 0, kLongestRttMs),
                    .access_ms = read_range(table, "access_ms", 0, kLongestRttMs),
                    .loss_percent = read_range(table, "loss_percent", 0, 100),
                    .downlink_mbit = read_range(table, "downlink_mbit", kLeastMbit, kMostMbit),
                    .uplink_mbit = read_range(table, "uplink_mbit", kLeastMbit, kMostMbit),
                    .mtu = table.get("mtu", 0U, 68U, 65'535U),
                    .known_tx_percent = read_range(table, "known_tx_percent", 0, 100),
                    .serving_percent = table.get("serving_percent", 0.0, 0.0, 100.0),
                    .relays = read_relays(table, scenario.relays),
                    .clients_per_address = table.get("clients_per_address", 1U, 1U, kMostNodes),
                    .addresses = table.get("addresses", 1U, 1U, kMostAddresses)};
  if (const auto join = table.find("join_at_s")) group.join_at = read_seconds(*join);
  if (const auto spent = table.find("budget_spent_percent")) {
    if (group.serving_percent == 0) spent->fail("needs a serving_percent");
    group.budget_spent_percent = table.get("budget_spent_percent", 0.0, 0.0, 100.0);
  }
  group.knows_chain = table.get("knows_chain", true);
  if (!group.knows_chain && !group.join_at) table.find("knows_chain")->fail("needs join_at_s");
  if (const auto access = table.find("access_ms"); access && !scenario.map) {
    access->fail("needs a map in [network]; without one, give rtt_ms");
  }
  for (const ClientClass& other : scenario.classes) {
    if (other.name == group.name) table.fail(fmt::format("two classes are named {}", group.name));
  }
  return scenario.classes.emplace_back(std::move(group));
}

// Whole numbers in the given proportions, by largest remainder.
std::vector<uint32_t> apportion(uint32_t total, const std::vector<double>& shares) {
  const double whole = std::reduce(shares.begin(), shares.end());
  std::vector<uint32_t> counts;
  std::vector<double> remainders;
  for (const double share : shares) {
    const double exact = total * share / whole;
    counts.push_back(static_cast<uint32_t>(exact));
    // Rounded, so that a tie goes to the earlier class whatever the floating-point error.
    remainders.push_back(std::round((exact - counts.back()) * 1e6));
  }
  for (uint32_t left = total - std::reduce(counts.begin(), counts.end()); left > 0; --left) {
    const auto largest = std::ranges::max_element(remainders);
    ++counts[largest - remainders.begin()];
    *largest = -1;
  }
  return counts;
}

void read_node_classes(const Table& top, Scenario& scenario) {
  scenario.nodes = top.at("nodes").between(0U, kMostNodes);
  const std::vector<Table> tables =
      top.tables("client_class", class_keys({"share", "serving_percent", "budget_spent_percent"}));
  if (tables.empty()) {
    scenario.classes.push_back(
        {.name = "nodes", .count = scenario.nodes, .relays = all_of(scenario.relays)});
    return;
  }
  std::vector<double> shares;
  for (const Table& table : tables) {
    add_class(table, scenario, false);
    shares.push_back(tables.size() == 1 ? table.get("share", 1.0)
                                        : table.at("share").between(0.0, 1.0));
  }
  const double whole = std::reduce(shares.begin(), shares.end());
  if (std::abs(whole - 1) > kShareTolerance) {
    tables.back().fail(fmt::format("the client classes' shares add up to {:g}, not 1", whole));
  }
  const std::vector<uint32_t> counts = apportion(scenario.nodes, shares);
  for (size_t i = 0; i < counts.size(); ++i) scenario.classes[i].count = counts[i];
}

// Classes without hash_percent share what the others leave. If none has it, Zipf's law decides.
void share_hash_power(const Table& last, std::span<ClientClass> pools) {
  double stated = 0;
  uint32_t unstated_pools = 0;
  for (const ClientClass& group : pools) {
    stated += group.hash_percent.value_or(0);
    if (!group.hash_percent) unstated_pools += group.count;
  }
  if (std::ranges::none_of(pools, [](const auto& group) { return group.hash_percent.has_value(); }))
    return;
  const double excess = stated / 100 - 1;
  if (excess > kShareTolerance || (unstated_pools == 0 && excess < -kShareTolerance)) {
    last.fail(fmt::format("the pool classes' hash_percent add up to {:g}, not 100", stated));
  }
  for (ClientClass& group : pools) {
    if (group.hash_percent) continue;
    group.hash_percent = std::max(0.0, 100 - stated) * group.count / unstated_pools;
  }
}

void read_pool_classes(const Table& top, Scenario& scenario) {
  const std::vector<Table> tables =
      top.tables("pool_class", class_keys({"count", "hash_percent", "hidden_addresses"}));
  if (tables.empty()) {
    scenario.pools = top.at("pools").between(1U, kMostPools);
    scenario.classes.push_back({.name = "pools",
                                .pool = true,
                                .count = scenario.pools,
                                .relays = all_of(scenario.relays)});
    return;
  }
  for (const Table& table : tables) {
    ClientClass& group = add_class(table, scenario, true);
    group.count = table.at("count").between(1U, kMostPools);
    group.hidden_addresses = table.get("hidden_addresses", 0U, 0U, kMostAddresses);
    if (const auto hash = table.find("hash_percent"))
      group.hash_percent = hash->between(0.0, 100.0);
    scenario.pools += group.count;
  }
  if (const auto pools = top.find("pools"); pools && pools->as<uint32_t>() != scenario.pools) {
    pools->fail(fmt::format("must be {}, the sum of the pool classes' counts", scenario.pools));
  }
  share_hash_power(tables.back(), std::span(scenario.classes).last(tables.size()));
}

std::optional<std::vector<double>> read_by_relay(const Table& top, std::string_view key,
                                                 uint32_t relays, double least, double most) {
  const std::optional<Value> value = top.find(key);
  if (!value) return std::nullopt;
  const std::vector<Value> given = value->list();
  if (value->is_list() && given.size() != relays)
    value->fail(fmt::format("must be one number, or one for each of the {} relays", relays));
  std::vector<double> rates(relays);
  for (uint32_t relay = 0; relay < relays; ++relay)
    rates[relay] = given[relay % given.size()].between(least, most);
  return rates;
}

void read_ports(const Table& top, Scenario& scenario) {
  const uint32_t relays = scenario.relays;
  const std::vector<double> no_limit(relays);
  scenario.relay_uplink_mbit =
      read_by_relay(top, "relay_uplink_mbit", relays, kLeastMbit, kMostMbit).value_or(no_limit);
  scenario.relay_port_mbit = read_by_relay(top, "relay_port_mbit", relays, kLeastMbit, kMostMbit)
                                 .value_or(scenario.relay_uplink_mbit);
  scenario.relay_port_packets_per_s =
      read_by_relay(top, "relay_port_packets_per_s", relays, 1, kMostPacketsPerS)
          .value_or(no_limit);
}

void read_network(const Table& top, Scenario& scenario) {
  const std::optional<Table> network =
      top.table("network", {"map", "topology", "placement", "follow_advice", "mesh_rtt_ms",
                            "mesh_loss_percent", "nodes_by_prefix", "prefixes_per_relay",
                            "pools_may_rent", "two_way_attacker", "silent_servers"});
  if (!network) return;
  if (const auto map = network->find("map")) {
    scenario.map = read_map(map->as<std::filesystem::path>(), scenario.relays);
  }
  if (network->get<std::string>("topology", "synthetic") != "synthetic") {
    scenario.topology = network->get<std::filesystem::path>("topology");
  }
  if (const auto nodes = network->find("nodes_by_prefix"))
    scenario.nodes_by_prefix = nodes->as<std::filesystem::path>();
  scenario.prefixes_per_relay = network->get("prefixes_per_relay", 1U, 1U, kMostAddresses);
  scenario.pools_may_rent = network->get("pools_may_rent", true);
  scenario.two_way_attacker = network->get("two_way_attacker", false);
  scenario.silent_servers = network->get("silent_servers", 0U, 0U, kMostSilentServers);
  scenario.placement = read_choice(*network, "placement", {"safe", "naive"}, scenario.placement);
  scenario.follow_advice = network->get("follow_advice", false);
  if (scenario.follow_advice && scenario.placement != routing::PlacementMode::kSafe) {
    network->at("follow_advice").fail("needs placement = \"safe\"");
  }
  scenario.mesh_rtt_ms = read_range(*network, "mesh_rtt_ms", 0, kLongestRttMs);
  scenario.mesh_loss_percent = read_range(*network, "mesh_loss_percent", 0, 100);
}

config::Keys block_keys(config::Keys keys) {
  keys.insert(keys.end(),
              {"bytes", "unseen_tx_percent", "unmined_tx_percent", "shared_tx_percent", "fees"});
  return keys;
}

TransactionMix read_mix(const Table& table) {
  return {.unseen_percent = table.get("unseen_tx_percent", 0.0, 0.0, 100.0),
          .unmined_percent = table.get("unmined_tx_percent", 0.0, 0.0, kMostUnminedPercent),
          .shared_percent = table.get("shared_tx_percent", 100.0, 0.0, 100.0),
          .mixed_fees = read_choice(table, "fees", {"equal", "mixed"}, false)};
}

BlockSeries read_series(const Table& table) {
  BlockSeries series{.count = table.at("count").between(1U, kMostBlocks),
                     .bytes = read_block_bytes(table).value_or(kDefaultBlockBytes),
                     .poisson = read_choice(table, "arrival", {"fixed", "poisson"}, false),
                     .steady = read_choice(table, "tx_arrival", {"burst", "steady"}, false),
                     .rival_percent = table.get("rival_percent", 0.0, 0.0, 100.0),
                     .transactions = read_mix(table)};
  if (const auto spread = table.find("tx_spread_s")) {
    if (!series.steady) spread->fail("needs tx_arrival = \"steady\"");
    series.spread = read_seconds(*spread);
  }
  if (series.steady) {
    series.interval = read_seconds(table.at("interval_s"), 0.001);
  } else if (series.count > 1 || table.find("interval_s")) {
    series.interval = read_seconds(table.at("interval_s"));
  }
  if (to_seconds(series.interval) * series.count > kLongestSeconds) {
    table.fail("these blocks would take more than a day; lower count or interval_s");
  }
  return series;
}

ListedBlock read_block(const Table& table, const Scenario& scenario, int index) {
  ListedBlock block{.at = read_seconds(table.at("at_s")),
                    .bytes = read_block_bytes(table).value_or(kDefaultBlockBytes),
                    .transactions = read_mix(table)};
  if (const auto pool = table.find("pool")) block.pool = pool->between(0U, scenario.pools - 1);
  if (const auto parent = table.find("parent")) {
    block.parent = parent->as<int>();
    if (*block.parent < -1 || *block.parent >= index) {
      parent->fail(fmt::format(
          "must be the index of an earlier [[block]] (this is number {}), or -1 for none", index));
    }
  }
  if (const auto via = table.find("via")) block.via = read_relay_list(*via, scenario.relays);
  if (const auto invalid = table.find("invalid")) block.flaws = read_flaws(*invalid);
  return block;
}

void read_blocks(const Table& top, Scenario& scenario) {
  const std::optional<Table> series = top.table(
      "blocks",
      block_keys({"count", "interval_s", "arrival", "tx_arrival", "tx_spread_s", "rival_percent"}));
  std::vector<ListedBlock> listed;
  for (const Table& table :
       top.tables("block", block_keys({"at_s", "pool", "parent", "via", "invalid"}))) {
    listed.push_back(read_block(table, scenario, static_cast<int>(listed.size())));
  }
  if (series && !listed.empty()) series->fail("give [blocks] or [[block]], not both");
  if (!series && listed.empty()) top.fail("there are no blocks; add [blocks] or [[block]]");
  if (series) {
    scenario.blocks = read_series(*series);
  } else {
    scenario.blocks = std::move(listed);
  }
}

Scenario read_whole(const Table& top) {
  top.allow_only({"seed", "relays", "nodes", "pools", "relay_uplink_mbit", "relay_port_mbit",
                  "relay_port_packets_per_s", "network", "client_class", "pool_class", "chain",
                  "blocks", "block", "event", "long_backlogs", "fronts_per_relay"});
  Scenario scenario{.relays = top.at("relays").between<uint32_t>(1, wire::kMaxRelays)};
  read_ports(top, scenario);
  read_network(top, scenario);
  scenario.fronts_per_relay =
      top.get("fronts_per_relay", 1U, 1U, kMostSiteAddresses / scenario.prefixes_per_relay);
  read_node_classes(top, scenario);
  read_pool_classes(top, scenario);
  if (scenario.silent_servers > 0 && !scenario.has_serving_class())
    top.fail("silent_servers needs a class with a serving_percent");
  uint32_t next_client = 0;
  for (ClientClass& group : scenario.classes) {
    group.first = std::exchange(next_client, next_client + group.count);
  }
  read_blocks(top, scenario);
  return scenario;
}

Scenario read_layer(const std::filesystem::path& file, int depth) {
  const Table top = Table::parse(read_text(file), file);
  Scenario scenario;
  if (const std::optional<Value> base = top.find("base")) {
    top.allow_only({"base", "seed", "chain", "blocks", "block", "event", "long_backlogs"});
    if (depth == kMostBases) base->fail("leads through too many files; do they name each other?");
    scenario = read_layer(base->as<std::filesystem::path>(), depth + 1);
    if (top.find("blocks") || top.find("block")) read_blocks(top, scenario);
  } else {
    scenario = read_whole(top);
  }
  scenario.name = file.stem();
  scenario.seed = top.get("seed", scenario.seed);
  scenario.long_backlogs = top.get("long_backlogs", scenario.long_backlogs);
  if (const std::optional<Table> chain = top.table("chain", {"blocks", "coins"})) {
    scenario.old_blocks = chain->get("blocks", 0U, 0U, 4'000'000U);
    scenario.old_coins = chain->get("coins", 0U, 0U, 100'000'000U);
  }
  read_events(top, scenario);
  return scenario;
}

}  // namespace

Scenario read_scenario(const std::filesystem::path& file) { return read_layer(file, 0); }

void add_events(Scenario& scenario, const std::filesystem::path& file) {
  read_events(Table::read(file, {"event"}), scenario);
}

}  // namespace tessera::scenario
