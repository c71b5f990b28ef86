// tessera-plan: where to put the relays, and what a hijack would do.
#include <CLI/CLI.hpp>
#include <cmath>

#include "base/command_line.h"
#include "base/error.h"
#include "plan_cli/commands.h"
#include "wire/roster.h"

namespace tessera::plan {
namespace {

using routing::AttackKind;

const CLI::Range kRelayCount(size_t{1}, wire::kMaxRelays);
// A range alone lets "nan" through.
const CLI::Validator kNumber(
    [](const std::string& text) {
      return std::isnan(std::strtod(text.c_str(), nullptr)) ? "not a number" : "";
    },
    "");
const CLI::Validator kPercent = CLI::Range(0.0, 100.0) & kNumber;
const CLI::Validator kPositive = CLI::Range(0.001, 1e9) & kNumber;
const CLI::Range kClientCount(0, 10'000'000);

CLI::Option* add_topology(CLI::App& app, Inputs& inputs) {
  app.add_option("--seed", inputs.seed, "For the synthetic graph, and for sampling");
  return app.add_option("--topology", inputs.topology,
                        "A CAIDA AS Relationships file (plain, .gz or .bz2), or \"synthetic\"");
}

CLI::Option* add_clients(CLI::App& app, Inputs& inputs, const std::string& names = "--clients") {
  add_topology(app, inputs)->required();
  auto* clients =
      app.add_option(names, inputs.clients,
                     "A CSV file: asn, nodes or hash_percent, and for reach family and length");
  app.add_option("--weight", inputs.weight, "The column to weigh by")->needs(clients);
  return clients;
}

CLI::Option* add_ases(CLI::App& app, const std::string& name, Names& ases,
                      const std::string& help) {
  return app.add_option(name, ases, help)->delimiter(',')->type_name("ASN,...")->default_str("");
}

void add_threat(CLI::App& app, Threat& threat) {
  app.add_option("--prefixes", threat.prefixes, "The attacker's budget")
      ->check(CLI::Range(0, 10'000));
  app.add_option("--prefixes-per-relay", threat.prefixes_per_relay, "Those that each relay is in")
      ->check(CLI::Range(1, 10'000));
  app.add_option("--serving-percent", threat.serving_percent, "Nodes that serve their neighbours")
      ->check(kPercent);
}

void add_options(CLI::App& app, HijackCommand& command) {
  static const std::map<std::string, AttackKind> kinds{{"same-prefix", AttackKind::kSamePrefix},
                                                       {"more-specific", AttackKind::kMoreSpecific},
                                                       {"forged-origin", AttackKind::kForgedOrigin},
                                                       {"route-leak", AttackKind::kRouteLeak},
                                                       {"on-path", AttackKind::kOnPath}};
  add_clients(app, command.inputs);
  app.add_option("--victim", command.victim, "The AS that owns the prefix")->required();
  app.add_option("--attacker", command.attacker, "The AS that attacks it")->required();
  app.add_option_function<std::string>(
         "--kind", [&](const std::string& name) { command.kind = kinds.at(name); }, "The attack")
      ->check(CLI::IsMember(kinds))
      ->default_str("same-prefix");
  add_ases(app, "--rov", command.validating, "ASes that validate origins");
  add_ases(app, "--pinned", command.pinning, "ASes that pin their routes to their neighbours");
  app.add_option("--from", command.from, "Show this AS's path to the victim, and the way back");
}

void add_options(CLI::App& app, PlaceCommand& command) {
  add_clients(app, command.inputs)->required();
  app.add_option("--relays", command.relays, "How many")->check(kRelayCount);
  app.add_option("-k,--connectivity", command.connectivity, "Settle for a k-connected mesh");
  add_ases(app, "--require", command.required, "Hosts that must be used");
  add_ases(app, "--exclude", command.excluded, "Hosts that must not be used");
  add_ases(app, "--only", command.allowed, "Choose among these hosts only");
  app.add_flag("--pinned", command.pinned,
               "Allow hosts with customers, which must then pin the routes: see `routers`");
  add_threat(app, command.threat);
}

void add_options(CLI::App& app, ScoreCommand& command) {
  add_clients(app, command.inputs)->required();
  add_ases(app, "--relays", command.relays, "The relays' hosts")->required();
  add_threat(app, command.threat);
}

void add_options(CLI::App& app, AdviseCommand& command) {
  add_clients(app, command.inputs, "--pools,--clients");
  app.add_option(
      "--nodes", command.nodes,
      "A CSV file of asn, family, length and nodes: says where serving nodes would help");
  app.add_option("--servers", command.servers, "Serving nodes of your own to place, with --nodes")
      ->check(CLI::Range(0, 10'000));
  add_ases(app, "--relays", command.relays, "The relays' hosts")->required();
  app.add_option("--tolerate", command.tolerated_percent, "Percentage of ASes to stay exposed to")
      ->check(kPercent);
  app.add_flag("--no-renting", command.no_renting, "Pools cannot get an address at a relay's host");
  add_threat(app, command.threat);
}

void add_options(CLI::App& app, CompareCommand& command) {
  add_topology(app, command.inputs);
  app.add_option("--relays", command.relays, "How many")->check(kRelayCount);
  app.add_option("--nodes", command.nodes, "How many")->check(kClientCount);
  app.add_option("--pools", command.pools, "How many")->check(CLI::Range(0, 10'000));
  app.add_option("--prefixes", command.order.prefixes, "The attacker's budget");
  app.add_option("--cut-mining-percent", command.order.cut_mining_percent, "The attacker's aim")
      ->check(kPercent);
}

void add_options(CLI::App& app, TopologyCommand& command) {
  add_topology(app, command.inputs);
  app.add_option("--ases", command.ases, "The synthetic graph's size")
      ->check(CLI::Range(routing::kFewestSyntheticAses, 1'000'000U));
  app.add_option("--write", command.write, "Save the synthetic graph to this file");
}

void add_options(CLI::App& app, CapacityCommand& command) {
  app.add_option("--clients", command.clients, "Nodes plus pools")->check(kClientCount);
  app.add_option("--relays", command.relays, "How many")->check(kRelayCount);
  app.add_option("--fronts-per-relay", command.fronts_per_relay, "Each has a port")
      ->check(CLI::Range(1, 64));
  app.add_option("--block-bytes", command.block_bytes, "A block's size")
      ->check(CLI::Range(80, 1'000'000'000));
  app.add_option("--port-mbit", command.port_mbit, "Each relay's port, or each front's")
      ->check(kPositive);
  app.add_option("--port-packets-per-s", command.port_packets_per_s,
                 "What each port can handle, in and out together. Default: no limit")
      ->check(kPositive);
  app.add_option("--deadline-s", command.deadline_s, "Time to reach everyone")->check(kPositive);
  app.add_option("--interval-s", command.interval_s, "Mean time between blocks")->check(kPositive);
  app.add_option("--known-tx-percent", command.known_tx_percent,
                 "What clients have of a block already")
      ->check(kPercent);
  app.add_option("--ipv6-percent", command.ipv6_percent, "Clients that use IPv6")->check(kPercent);
  app.add_option("--serving-percent", command.serving_percent,
                 "Clients that serve their neighbours")
      ->check(kPercent);
  app.add_option("--serve-mbit", command.serve_mbit, "The rate of each")->check(kPositive);
  app.add_option("--serve-gb-per-day", command.serve_gb_per_day, "The daily budget of each")
      ->check(kPositive);
  app.add_flag("--no-forecasts", command.no_forecasts,
               "Expect clients to fetch what they lack only after the block");
}

void add_options(CLI::App& app, RoutersCommand& command) {
  app.add_option("--sites", command.sites, "A CSV file: role, asn, prefix, router[, peers_with]")
      ->required();
  app.add_option("--out", command.out, "The folder to write to")->required();
  app.add_option("--roster", command.roster,
                 "Check the sheet against this roster, and also write roas.json");
}

template <class Command>
void add_command(CLI::App& program, const std::string& name, const std::string& help) {
  CLI::App& app = *program.add_subcommand(name, help);
  const auto command = std::make_shared<Command>();
  add_options(app, *command);
  const CLI::Option* json = app.add_flag("--json")->description("Print JSON instead of a table");
  app.callback([command, json] {
    const Output output = command->run();
    fmt::print("{}", *json ? output.json.dump(2, ' ', false, Json::error_handler_t::replace) + '\n'
                           : output.text);
    checked(std::fflush(stdout), "cannot write the result");
  });
}

int run(int argc, char** argv) {
  CLI::App program("Plans where Tessera's relays go, and shows what a BGP hijack would do.",
                   "tessera-plan");
  program.option_defaults()->always_capture_default();
  program.set_version_flag("--version", TESSERA_VERSION);
  program.require_subcommand(1);
  add_command<PlaceCommand>(program, "place", "Choose the ASes that host the relays");
  add_command<ScoreCommand>(program, "score", "Rate a given placement");
  add_command<AdviseCommand>(program, "advise",
                             "Say what protects each pool, and where serving nodes would help");
  add_command<RoutersCommand>(program, "routers",
                              "Write BIRD 2 configuration that pins the routes");
  add_command<CapacityCommand>(program, "capacity", "Size the relays' ports");
  add_command<HijackCommand>(program, "hijack", "Explain one attack");
  add_command<CompareCommand>(program, "compare",
                              "Attack naive, safe and advised placements alike");
  add_command<TopologyCommand>(program, "topology", "Compare the synthetic graph with a given one");
  if (const auto exit_code = parse_command_line(program, argc, argv)) return *exit_code;
  return 0;
}

}  // namespace
}  // namespace tessera::plan

int main(int argc, char** argv) {
  return tessera::run_program("tessera-plan", [&] { return tessera::plan::run(argc, argv); });
}
