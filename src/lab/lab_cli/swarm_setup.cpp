#include "lab_cli/swarm_setup.h"

#include <numeric>

#include "lab_cli/network.h"
#include "lab_cli/process.h"

namespace tessera::lab {
namespace {

constexpr uint32_t kSeparateProcesses = 16;
constexpr double kDefaultServeMbit = 200;

bool replays(const scenario::Event& event) {
  const auto* hijack = event.as<scenario::Hijack>();
  const auto* cut = event.as<scenario::Cut>();
  return (hijack && hijack->mode == scenario::Hijack::Mode::replay) || (cut && cut->replay);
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
    spec.middleman = rogues.middleman(id, spec.addresses.size());
    if (group.pool) spec.pool_key = options.pool_keys.at(id - scenario.nodes);
    setup.clients.push_back(std::move(spec));
  }
  return setup;
}

}  // namespace tessera::lab
