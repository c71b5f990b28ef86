// tessera-sim: runs simulator seeds and prints those in which a promise broke, or the figures of
// crowds and of lines.
#include <fmt/ranges.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <iostream>
#include <mutex>
#include <thread>

#include "base/command_line.h"
#include "base/error.h"
#include "sim/crowd.h"
#include "sim/lines.h"

namespace {

using namespace tessera;

struct Settings {
  uint64_t first = 0;
  uint64_t count = 1;
  unsigned threads = 1;
  uint64_t max_failures = UINT64_MAX;
  std::string promise;
  sim::Family family = sim::Family::relays;
  bool trace = false;
  bool packets = false;
  bool tally = false;
  bool sends = false;
  bool lines = false;
  std::optional<sim::CrowdOptions> crowd;
};

// The crowd's flags change its shape's defaults. Options' callbacks run in the order of their
// definition, so the shape comes first.
void add_crowd_options(CLI::App& app, std::optional<sim::CrowdOptions>& crowd) {
  using sim::CrowdOptions;
  using sim::PortKind;
  using sim::Shape;
  static const std::map<std::string, Shape> shapes{{"overload", Shape::overload},
                                                   {"herd", Shape::herd},
                                                   {"hijack-end", Shape::hijack_end},
                                                   {"slow-entry", Shape::slow_entry}};
  static const std::map<std::string, PortKind> ports{{"packets", PortKind::packets},
                                                     {"smoothed", PortKind::smoothed},
                                                     {"slow", PortKind::slow},
                                                     {"true", PortKind::honest}};
  CLI::Option* shape =
      app.add_option_function<std::string>(
             "--crowd", [&](const std::string& name) { crowd = CrowdOptions::of(shapes.at(name)); },
             "Run hundreds of clients on scaled ports, and print a line of figures for each seed")
          ->expected(0, 1)
          ->default_str("overload")
          ->check(CLI::IsMember(shapes))
          ->excludes("--neighbours", "--pools", "--rogues", "--impostors", "--deposits", "--lines");
  const auto add = [&]<class Value>(const char* name, Value CrowdOptions::* field,
                                    const char* help) {
    const auto set = [&crowd, field](const Value& value) {
      if (crowd) (*crowd).*field = value;
    };
    return app.add_option_function<Value>(name, set, help)->needs(shape)->group("Crowds");
  };
  add("--clients", &CrowdOptions::nodes, "Nodes; a pool is added for every 40")
      ->check(CLI::Range(40, 1900));
  add("--port", &CrowdOptions::port, "What limits a relay's port")
      ->transform(CLI::CheckedTransformer(ports).description("{packets,smoothed,slow,true}"));
  add("--claim", &CrowdOptions::claim, "The relays' uplink_mbit, over their ports' true rate")
      ->check(CLI::Range(0.1, 1000.0));
  add("--load", &CrowdOptions::load, "Of the blocks, over the ports' capacity")
      ->check(CLI::Range(0.01, 100.0));
  add("--blocks", &CrowdOptions::blocks, "How many come at that load")->check(CLI::Range(1, 100));
  add("--block-bytes", &CrowdOptions::block_bytes, "")->check(CLI::Range(10'000, 4'000'000));
  add("--block-time", &CrowdOptions::block_s, "Seconds that the ports need for one block")
      ->check(CLI::Range(0.01, 100.0));
  add("--serving", &CrowdOptions::serving, "The share of the nodes that serve their neighbours")
      ->check(CLI::Range(0.0, 1.0));
  add("--captive", &CrowdOptions::captive, "The share of the nodes that reach only relay 0")
      ->check(CLI::Range(0.0, 1.0));
  add("--corrupt", &CrowdOptions::corrupt, "The share of the servers that send wrong bytes")
      ->check(CLI::Range(0.0, 1.0));
  add("--newcomers", &CrowdOptions::newcomers, "Later nodes, for which the ports are not sized")
      ->check(CLI::Range(0, 1000));
  add("--late", &CrowdOptions::late_s,
      "Seconds by which relays read late, as the first block comes")
      ->check(CLI::Range(0.0, 10.0));
  add("--patience", &CrowdOptions::patience_s, "Seconds to wait for recovery after the load")
      ->check(CLI::Range(1.0, 1000.0));
}

void print_depths(std::string_view title, const sim::NeededDepths& depths) {
  fmt::print("{:<22}{:>7}\n", title, fmt::join(sim::kProbedRates, ""));
  for (size_t sender = 0; const std::string_view name : sim::kSenderNames)
    fmt::print("{:<22}{:>7.0f}\n", name, fmt::join(depths.by_sender.at(sender++), ""));
}

struct Report {
  sim::Outcome outcome;
  std::string figures;
  std::optional<sim::LineResult> line;
};

Report run_one(const Settings& settings, uint64_t seed) {
  const sim::TraceOptions trace{settings.trace || settings.packets ? &std::cout : nullptr,
                                settings.packets};
  if (settings.lines) {
    const sim::LineResult result = sim::run_line(sim::LineCase::draw(seed), trace);
    return {{}, fmt::format("seed {}: {}\n", seed, summary(result)), result};
  }
  if (!settings.crowd) {
    return {sim::run_seed(seed, trace, settings.family)};
  }
  sim::CrowdOptions options = *settings.crowd;
  options.seed = seed;
  options.trace = trace;
  const sim::CrowdResult result = sim::run_crowd(options);
  return {result.outcome, fmt::format("seed {}: {}\n{}", seed, summary(result),
                                      settings.sends ? traffic_table(result) : "")};
}

// Written ahead, since a signal handler may not format it.
thread_local std::string last_words;

void name_the_seed(int signal) {
  [[maybe_unused]] const auto written = write(STDERR_FILENO, last_words.data(), last_words.size());
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

int run(const Settings& settings) {
  std::atomic<uint64_t> next = 0;
  std::atomic<uint64_t> failures = 0;
  std::mutex mutex;
  sim::Tally tally;
  sim::NeededDepths depths;
  sim::NeededDepths loose_depths;
  std::vector<sim::LineResult> lines;
  uint64_t finished = 0;
  std::array<uint64_t, sim::kSeverityNames.size()> seeds_with{};
  const auto work = [&] {
    for (uint64_t at = next++; at < settings.count && failures < settings.max_failures;
         at = next++) {
      const uint64_t seed = settings.first + at;
      last_words = fmt::format("seed {}: crash\n", seed);
      const auto [outcome, figures, line] = run_one(settings, seed);
      const std::lock_guard lock(mutex);
      ++finished;
      std::cout << figures << std::flush;
      if (line) lines.push_back(*line);
      (outcome.loose ? loose_depths : depths).merge(outcome.depths);
      for (const auto& [what, count] : outcome.tally) tally[what] += count;
      std::vector<sim::Violation> violations = outcome.violations;
      std::erase_if(violations, [&](const sim::Violation& each) {
        return !each.promise.starts_with(settings.promise);
      });
      const std::vector<sim::Violation> firsts = sim::first_of_each_severity(violations);
      for (const sim::Violation& each : firsts) ++seeds_with.at(static_cast<size_t>(each.severity));
      for (const sim::Violation& each :
           settings.count > 1 && !settings.crowd ? firsts : violations) {
        // A crowd's line counts the broken deadlines.
        const bool counted =
            each.severity == sim::Severity::late || each.severity == sim::Severity::undelivered;
        if (settings.crowd && counted && settings.promise.empty()) continue;
        std::cout << "seed " << seed << ": " << each << '\n' << std::flush;
      }
      failures += violations.empty() ? 0 : 1;
    }
  };
  {
    std::vector<std::jthread> threads(settings.threads);
    for (std::jthread& thread : threads) thread = std::jthread(work);
  }
  if (settings.lines) {
    std::cout << summary(lines);
    return 0;
  }
  if (settings.tally) {
    for (const auto& [what, count] : tally) fmt::print("{:>10} {}\n", count, what);
  }
  if (settings.sends) print_depths("Depth needed at a rate", depths);
  if (settings.sends && !settings.crowd) print_depths("Under the loose bounds", loose_depths);
  for (size_t severity = 0; failures > 0 && severity < seeds_with.size(); ++severity)
    fmt::print("{} with {}\n", seeds_with.at(severity), sim::kSeverityNames.at(severity));
  fmt::print("{} of {} seeds failed\n", failures.load(), finished);
  return failures == 0 ? 0 : 1;
}

}  // namespace

int main(int argc, char** argv) {
  return run_program("tessera-sim", [&] {
    Settings settings;
    CLI::App app{"Runs the relays and clients on a simulated network and checks the promises."};
    app.add_option("--seed", settings.first, "The first seed");
    app.add_option("--count", settings.count, "How many seeds to run");
    app.add_option("--threads", settings.threads)->check(CLI::PositiveNumber);
    app.add_option("--max-failures", settings.max_failures, "Stop after this many");
    app.add_option("--promise", settings.promise, "Count only failures of this one, such as P4");
    app.add_flag_callback(
        "--pools", [&] { settings.family = sim::Family::pools; },
        "As --neighbours, with hijacked pools that have hidden addresses");
    app.add_flag_callback(
        "--neighbours", [&] { settings.family = sim::Family::neighbours; },
        "Draw serving clients too, and a hijack that leaves only chains of them");
    app.add_flag_callback(
        "--rogues", [&] { settings.family = sim::Family::rogues; },
        "As --neighbours, with a further rogue that abuses attestations");
    app.add_flag_callback(
        "--impostors", [&] { settings.family = sim::Family::impostors; },
        "As --neighbours, on a long chain, with a relay that makes up headers and checkpoints");
    app.add_flag_callback(
        "--deposits", [&] { settings.family = sim::Family::deposits; },
        "Judge each block that an exchange calls safe by the mining power that has been on it");
    app.add_flag("--lines", settings.lines,
                 "Time whole blocks over one drawn line for each seed, against that line's floor");
    app.add_flag("--trace", settings.trace, "Print every event");
    app.add_flag("--packets", settings.packets, "Print every event and every datagram");
    app.add_flag("--tally", settings.tally, "Print what was drawn and what was checked");
    app.add_flag("--sends", settings.sends,
                 "Print the bursts that clients sent, and a crowd's traffic by message type");
    add_crowd_options(app, settings.crowd);
    if (const auto exit_code = parse_command_line(app, argc, argv)) return *exit_code;
    for (const int signal : {SIGABRT, SIGSEGV, SIGFPE}) std::signal(signal, name_the_seed);
    return run(settings);
  });
}
