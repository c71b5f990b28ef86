#include "lab_cli/swarm_setup.h"

#include <numeric>

#include "lab_cli/network.h"
#include "lab_cli/process.h"
#include "neighbours/daily_budget.h"
#include "transfer/push/daily_need.h"

namespace tessera::lab {
namespace {

constexpr uint32_t kSeparateProcesses = 16;
constexpr double kDefaultServeMbit = 200;
constexpr Duration kUsualInterval = 30s;        // for listed blocks
constexpr Duration kLatestStart = 24h - 10min;  // so that midnight does not come during the run

bool replays(const scenario::Event& event) {
  const auto* hijack = event.as<scenario::Hijack>();
  const auto* cut = event.as<scenario::Cut>();
  return (hijack && hijack->mode == scenario::Hijack::Mode::replay) || (cut && cut->replay);
}

// The bytes a second that each server is asked for, in a day of the scenario's blocks.
double pace_needed(const scenario::Plan& plan) {
  const auto clients = static_cast<double>(plan.clients.size());
  const auto servers = std::ranges::count_if(plan.clients, &scenario::PlannedClient::serves);
  const auto* series = std::get_if<scenario::BlockSeries>(&plan.scenario.blocks);
  const double seconds = to_seconds(series ? series->interval : kUsualInterval) *
                         static_cast<double>(plan.blocks.size());
  double known = 0;
  for (const scenario::PlannedClient& client : plan.clients)
    known += client.known_tx_percent / 100 / clients;
  double pace = 0;
  for (const scenario::PlannedBlock& block : plan.blocks) {
    pace += transfer::pace_needed(static_cast<double>(block.bytes) / seconds,
                                  known * (1 - block.transactions.unseen_percent / 100),
                                  clients / static_cast<double>(std::max<ptrdiff_t>(servers, 1)));
  }
  return pace;
}

swarm::DaySoFar day_so_far(double percent, double pace) {
  const Duration gone =
      std::min<Duration>(from_seconds(to_seconds(24h) * percent / 100), kLatestStart);
  return {gone, neighbours::DailyBudget::spent_after(
                    gone, static_cast<uint64_t>(transfer::kUsualGbPerDay * 1e9), pace)};
}

}  // namespace

swarm::Setup swarm_setup(const scenario::Plan& plan, const Blocks& blocks, const Rogues& rogues,
                         const ClientOptions& options, swarm::Venue& venue) {
  const scenario::Scenario& scenario = plan.scenario;
  swarm::Setup setup{
      .seed = scenario.seed,
      .roster = options.roster,
      .rtt_between = [&plan](swarm::ClientId a,
                             swarm::ClientId b) { return plan.rtt_between(a, b); },
      .other_transactions = blocks.other_transactions(),
      .remember_traffic = std::ranges::any_of(scenario.events, replays),
      .ports_mbit = scenario.fronts_per_relay *
                    std::reduce(scenario.relay_port_mbit.begin(), scenario.relay_port_mbit.end()),
      .threads = options.threads,
      .processes = venue.is_virtual() ? 0 : kSeparateProcesses,
      .process_namespaces = plan.anyone_serves() || !options.roster->signers.keys.empty(),
      .client_program = program("tessera-client"),
      .directory = options.scratch,
      .venue = &venue};
  for (const ledger::BlockPtr& block : blocks.prefix()) setup.prefix.push_back(block->header());
  const double pace = pace_needed(plan);
  uint32_t further_addresses = 0;
  size_t next_hidden = plan.clients.size();
  for (uint32_t id = 0; id < plan.clients.size(); ++id) {
    const scenario::PlannedClient& client = plan.clients[id];
    const scenario::ClientClass& group = scenario.classes[client.client_class];
    swarm::ClientSpec spec{.addresses = {options.addresses[id]},
                           .link = {client.rtt, client.loss_percent / 100, client.downlink_mbit,
                                    client.uplink_mbit, group.mtu, group.relays},
                           .known_tx = client.known_tx_percent / 100,
                           .joins_later = group.join_at.has_value(),
                           .knows_prefix = group.knows_chain};
    while (spec.addresses.size() < client.addresses) {
      spec.addresses.push_back(further_address(further_addresses++));
    }
    while (spec.hidden_addresses.size() < client.hidden.size())
      spec.hidden_addresses.push_back(options.addresses[next_hidden++]);
    if (client.serves)
      spec.serves_mbit = client.uplink_mbit > 0 ? client.uplink_mbit : kDefaultServeMbit;
    if (client.serves && group.budget_spent_percent)
      spec.day = day_so_far(*group.budget_spent_percent, pace);
    spec.middleman = rogues.middleman(id, spec.addresses.size());
    if (group.pool) spec.pool_key = options.pool_keys.at(id - scenario.nodes);
    setup.clients.push_back(std::move(spec));
  }
  return setup;
}

}  // namespace tessera::lab
