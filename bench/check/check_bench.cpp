// Times the checker on a made-up history of any scenario, without running it.
//
//   check_bench SCENARIO
//
// Clients come and go among their neighbours as in a real run, and everyone gets each block. The
// digest of the summary tells whether a change of the checker has changed a verdict.
#include <sys/resource.h>

#include "base/error.h"
#include "check/verdict.h"

namespace tessera::check {
namespace {

using enum Record::Kind;

// As in world-attack.toml: each client knows 32 servers, and changes five of them every 7 s.
constexpr size_t kKnown = 32;
constexpr size_t kChanged = 5;
constexpr Duration kChangePeriod = 7s;

void add_neighbours(const scenario::Plan& plan, model::Dice& dice, History& history) {
  std::vector<uint32_t> servers;
  for (uint32_t client = 0; client < plan.clients.size(); ++client) {
    if (plan.clients[client].serves) servers.push_back(client);
  }
  for (uint32_t client = 0; client < plan.clients.size() && !servers.empty(); ++client) {
    std::vector<uint32_t> known(kKnown);
    for (uint32_t& server : known) server = dice.one_of(servers);
    for (Duration at = dice.between(-17s, -10s); at < plan.run.end; at += kChangePeriod) {
      history.push_back({.kind = neighbours, .who = client, .at = at, .servers = known});
      for (size_t i = 0; i < kChanged; ++i) known[dice.below(kKnown)] = dice.one_of(servers);
    }
  }
}

void add_block(const scenario::Plan& plan, int index, model::Dice& dice, History& history) {
  const scenario::PlannedBlock& planned = plan.blocks[index];
  const auto add = [&](Record::Kind kind, uint32_t who, Duration after) -> Record& {
    return history.emplace_back(Record{.kind = kind,
                                       .who = who,
                                       .at = planned.at + after,
                                       .block = ledger::sha256(bytes_of(index)),
                                       .parent = ledger::sha256(bytes_of(planned.parent)),
                                       .work = {{static_cast<uint64_t>(planned.height)}},
                                       .amount = planned.bytes});
  };
  add(submit, planned.pool, 0s);
  for (uint32_t relay = 0; relay < plan.scenario.relays; ++relay) {
    add(given, relay, 50ms);
    add(held, relay, 100ms);
  }
  add(saved, 0, 200ms).relays = 0b11;
  for (uint32_t client = 0; client < plan.clients.size(); ++client) {
    const Duration wait = dice.between(200ms, 2s);
    add(have, client, wait).arrival = {0, wait / 2, wait / 8};
    add(tip, client, wait);
  }
}

History history_of(const scenario::Plan& plan) {
  model::Dice dice(plan.scenario.seed);
  History history;
  add_neighbours(plan, dice, history);
  for (size_t index = 0; index < plan.blocks.size(); ++index)
    add_block(plan, static_cast<int>(index), dice, history);
  for (uint32_t client = 0; client < plan.clients.size(); ++client)
    history.push_back({.kind = status, .state = client::Status::fresh, .who = client, .at = -9s});
  tidy(history);
  return history;
}

void report(std::string_view step) {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  static double before = 0;
  const double now = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
  fmt::print("{}: {:.1f} s of a core, {} MB at most so far\n", step,
             now - std::exchange(before, now), usage.ru_maxrss / 1000);
}

void run(const std::filesystem::path& file) {
  const scenario::Plan plan = scenario::draw_plan(scenario::read_scenario(file));
  report("the plan");
  const History history = history_of(plan);
  report(fmt::format("a history of {} records", history.size()));
  const Verdict verdict(plan, history);
  report("the verdict");
  fmt::print("digest {}\n", ledger::sha256(bytes_of_text(verdict.summary.dump())).hex());
  fmt::print("floor {} ms; with forecasts {} ms\n", verdict.summary["floor_ms"].dump(),
             verdict.summary["time_went"]["forecast_floor_ms"].dump());
}

}  // namespace
}  // namespace tessera::check

int main(int argc, char** argv) {
  return tessera::run_program("check_bench", [&] {
    if (argc != 2) throw tessera::InputError("give one scenario file");
    tessera::check::run(argv[1]);
    return 0;
  });
}
