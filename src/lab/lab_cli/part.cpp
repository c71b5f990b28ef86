#include "lab_cli/part.h"

#include "base/error.h"
#include "config/toml.h"
#include "lab_cli/output/console.h"
#include "lab_cli/process.h"
#include "transfer/coding/stripes.h"
#include "trunk/meeting.h"

namespace tessera::lab {
namespace {

namespace fs = std::filesystem;
using check::Json;

// It is to catch mistakes: the hosts of a run trust each other.
uint64_t digest_of(const std::vector<fs::path>& files) {
  uint64_t digest = 0;
  for (const fs::path& file : files)
    digest = model::scramble(digest + std::hash<std::string>()(read_text(file, size_t{4} << 30)));
  return digest;
}

std::vector<fs::path> programs() {
  return {program("tessera-lab"),  program("tessera-client"), program("tessera-relay"),
          program("tessera-fast"), program("tessera-slow"),   program("tessera-front")};
}

// The scenario's own file, and all that it names.
std::vector<fs::path> files_of(const scenario::Scenario& scenario, const fs::path& own) {
  std::vector<fs::path> files;
  for (const std::optional<fs::path>& file : {scenario.topology, scenario.nodes_by_prefix}) {
    if (file) files.push_back(*file);
  }
  for (fs::path layer = own; !layer.empty();) {
    files.push_back(layer);
    const config::Table top = config::Table::parse(read_text(layer), layer);
    if (const auto network = top.find("network"); network && scenario.map)
      files.push_back(network->table().get<fs::path>("map"));
    layer = top.get<fs::path>("base", {});
  }
  return files;
}

}  // namespace

trunk::Hosts read_hosts(const PartOptions& options) {
  trunk::Hosts hosts = trunk::read_hosts(options.hosts_file);
  if (options.number < hosts.size()) return hosts;
  throw InputError("--part must be from 0 to {}, as {} has {} hosts", hosts.size() - 1,
                   options.hosts_file.string(), hosts.size());
}

std::vector<Descriptor> meet_hosts(const trunk::Hosts& hosts, const PartOptions& options,
                                   const scenario::Scenario& scenario) {
  if (!fs::is_regular_file(options.scenario_file))
    throw InputError("the hosts can compare only a scenario that is a plain file");
  const trunk::Terms terms{digest_of(programs()),
                           digest_of(files_of(scenario, options.scenario_file)), scenario.seed};
  say(fmt::format("This is {}, of {}. Waiting for the others.", hosts.name(options.number),
                  hosts.size()));
  return trunk::meet(hosts, options.number, terms, options.wait_s * 1s);
}

Part::Part(const scenario::Scenario& scenario) : relays_(scenario::all_of(scenario.relays)) {}

Part::Part(const scenario::Scenario& scenario, const trunk::Hosts& hosts, uint32_t number,
           std::vector<Descriptor> sockets, trunk::Trunk::OnFailure on_failure)
    : hosts_(hosts),
      number_(number),
      trunk_(std::make_unique<trunk::Trunk>(hosts, number, std::move(sockets),
                                            trunk::client_door(scenario.clients()),
                                            std::move(on_failure))) {
  for (uint32_t relay = 0; relay < scenario.relays; ++relay) {
    if (hosts.part_of_relay(relay) == number) relays_ |= scenario::only(relay);
  }
}

std::unique_ptr<trunk::Terminal> Part::make_terminal() {
  return trunk_ ? std::make_unique<trunk::Terminal>(*trunk_, *corpus_) : nullptr;
}

Part::Usage Part::take_usage() {
  if (!trunk_) return {};
  Usage usage{.trunk = trunk_->take_usage(), .clock_drift = trunk_->clock_ahead() - agreed_ahead_};
  for (trunk::Gateway& gateway : gateways_) {
    const auto [lag, drops] = gateway.take_usage();
    usage.gateways = {std::max(usage.gateways.lag, lag), usage.gateways.drops + drops};
  }
  return usage;
}

std::vector<Json> Part::share(const Json& own) {
  std::vector<Json> all(hosts_.size());
  all[number_] = own;
  if (!trunk_) return all;
  const Bytes message = Json::to_cbor(own);
  for (uint32_t other = 0; other < all.size(); ++other) {
    if (other != number_) trunk_->post(other, message);
  }
  for (uint32_t other = 0; other < all.size(); ++other) {
    if (other != number_) all[other] = Json::from_cbor(trunk_->await(other).value());
  }
  return all;
}

size_t Part::sum(size_t own) {
  size_t total = 0;
  for (const Json& each : share(own)) total += each.get<size_t>();
  return total;
}

Instant Part::latest(Instant own) {
  if (!trunk_) return own;
  const Json last = std::ranges::max(share((own + trunk_->clock_ahead()).time_since_epoch() / 1ns));
  agreed_ahead_ = trunk_->clock_ahead();
  return Instant(last.get<int64_t>() * 1ns) - agreed_ahead_;
}

std::optional<wire::Seed> Part::common_secret() {
  if (!trunk_) return std::nullopt;
  return share(wire::SecretKey::random_seed())[0].get<wire::Seed>();
}

void Part::learn_of(const scenario::Plan& plan, const Blocks& blocks) {
  if (!trunk_) return;
  std::vector<ByteView> texts;
  const auto add = [&](const std::vector<ledger::TxPtr>& transactions) {
    for (const ledger::TxPtr& transaction : transactions) texts.push_back(transaction->bytes());
  };
  add(blocks.other_transactions());
  std::vector<transfer::StripePtr> stripes;
  for (size_t index = 0; index < plan.blocks.size(); ++index) {
    const ByteView body = blocks.planned(index).bytes;
    add(blocks.ahead(index));
    if (plan.anyone_serves()) {
      const transfer::CodedObject coded(nullptr, body);
      for (size_t stripe = 0; stripe < wire::kCodedStripes; ++stripe)
        texts.emplace_back(*stripes.emplace_back(coded.stripe(stripe)));
    }
    // Of two equal runs the later is found, and the body's go on for longest.
    texts.push_back(body);
  }
  corpus_ = std::make_unique<trunk::Corpus>(texts);
  const std::vector<Json> digests = share(corpus_->digest());
  if (digests[number_] != digests[0]) throw InputError("it has mined other blocks than part 0");
  wait_for_all();
}

swarm::Setup Part::connect(const scenario::Scenario& scenario, swarm::Setup setup) {
  if (!trunk_) return setup;
  const auto rebinds = std::ranges::count_if(scenario.events, [](const scenario::Event& event) {
    return event.as<scenario::Rebind>() != nullptr;
  });
  board_ = std::make_unique<trunk::Switchboard>(hosts_, number_, setup, rebinds);
  for (uint32_t gateway = 0; relays_ != 0 && gateway < board_->gateways(); ++gateway)
    gateways_.emplace_back(*trunk_, *corpus_, *board_, gateway);
  setup.make_ports = [this](swarm::PacketPool& pool) -> swarm::Ports& {
    return ports_.emplace_back(*trunk_, *corpus_, *board_, pool);
  };
  wait_for_all();
  return setup;
}

}  // namespace tessera::lab
