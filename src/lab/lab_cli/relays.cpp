#include "lab_cli/relays.h"

#include <future>
#include <random>
#include <sstream>

#include "base/error.h"
#include "base/files.h"
#include "config/addresses.h"
#include "config/roster_file.h"
#include "lab_cli/front_files.h"
#include "lab_cli/network.h"
#include "lab_cli/relay_records.h"
#include "miner/long_chain.h"
#include "overview/block_log.h"
#include "slowpath/intake/inventory.h"
#include "transfer/coding/prepared_block.h"
#include "wire/entropy.h"

namespace tessera::lab {
namespace {

namespace fs = std::filesystem;
using Disk = scenario::Kill::Disk;
using scenario::kSlowPart;

// For each relay, since all may share one busy core.
constexpr Duration kStartPatience = 10s;
// Checking a backlog takes a whole core, and keeping subscribers a small part of one.
constexpr double kCalmLoad = 0.4;
constexpr Duration kCalmPeriod = 200ms;
constexpr Duration kCalmPatience = 10s;

// A run has too few blocks to weigh its pools by. So the relays are told the shares of a day of
// blocks drawn by hash power, which are as rough as what they would have seen by then.
std::string pool_percent_setting(const scenario::Plan& plan) {
  std::vector<double> powers;
  powers.reserve(plan.scenario.pools);
  for (uint32_t pool = 0; pool < plan.scenario.pools; ++pool)
    powers.push_back(plan.clients[plan.scenario.client_of_pool(pool)].hash_percent);
  std::mt19937_64 random(plan.scenario.seed);
  std::discrete_distribution<uint32_t> miner(powers.begin(), powers.end());
  std::map<uint32_t, double> percent;
  for (size_t block = 0; block < overview::BlockLog::kRecent; ++block)
    percent[miner(random)] += 100.0 / overview::BlockLog::kRecent;
  std::string lines;
  for (const auto& [pool, share] : percent)
    lines += fmt::format("pool_percent.pool-{} = {:.4f}\n", pool, share);
  return lines;
}

deployment::DeploymentSpec specify(const scenario::Plan& plan, RelayOptions threads, bool has_map,
                                   const swarm::Venue& venue, const RelayShare& share) {
  const scenario::Scenario& scenario = plan.scenario;
  deployment::DeploymentSpec spec{.pools = scenario.pools,
                                  .signed_roster = !scenario.during<scenario::Revoke>().empty()};
  spec.new_secret = [&venue, dice = std::make_shared<model::SmallDice>(scenario.seed, UINT64_MAX)] {
    return venue.secret(*dice);
  };
  if (share.secret)
    spec.new_secret = [keys = std::make_shared<wire::Entropy>(*share.secret)] {
      return keys->key();
    };
  if (scenario.old_blocks + scenario.old_coins > 0) spec.chain = miner::long_chain_params();
  for (uint32_t id = 0; id < scenario.relays; ++id) {
    spec.relays.push_back(
        {relay_addresses(scenario, id),
         {mesh_roster_address(id)},
         monitor_address(id),
         fmt::format("{}{}mesh_listen = {}\nvalidation_threads = {}\n{}trace = \"trace.jsonl\"\n",
                     pool_percent_setting(plan),
                     has_map ? "prefix_to_as = \"../pfx2as.txt\"\n" : "",
                     config::to_text({mesh_listen_address(id)}), threads.validation,
                     serving_settings(scenario, id, threads))});
  }
  return spec;
}

void store_prefix(std::span<const ledger::BlockPtr> prefix, const fs::path& folder,
                  const ledger::ChainParams& params) {
  const std::unique_ptr<store::Disk> disk = store::open_directory(folder, store::Syncs::skipped);
  const auto store = [&](std::span<const ledger::BlockPtr> blocks, const store::Options& options) {
    store::Chain chain(*disk, params, options);
    for (const ledger::BlockPtr& block : blocks) {
      const store::Outcome outcome =
          chain.accept(block, slowpath::Inventory::note_for(transfer::PreparedBlock(block).info()));
      if (!outcome.block) throw InputError("cannot store the first blocks: {}", outcome.reason);
    }
  };
  // Only the last block brings an image of the coins, which is done when the call returns.
  store(prefix.first(prefix.size() - 1), {.threads = 1, .checkpoint_blocks = INT32_MAX});
  store(prefix.last(1), {});
}

void replace_folder(const fs::path& folder, const fs::path& with) {
  fs::remove_all(folder);
  fs::copy(with, folder, fs::copy_options::recursive);
}

}  // namespace

Relays::Relays(const scenario::Plan& plan, const RunClock& clock, const fs::path& scratch,
               RelayOptions threads, std::string_view prefix_to_as, const RelayShare& share)
    : plan_(plan),
      clock_(clock),
      here_(share.here & scenario::all_of(plan.scenario.relays)),
      threads_(threads),
      deployment_(deployment::create_deployment(
          scratch, specify(plan, threads_, !prefix_to_as.empty(), clock.venue(), share))),
      relays_(plan.scenario.relays),
      conditions_(plan.scenario.machines()) {
  if (!prefix_to_as.empty()) write_file(scratch / "pfx2as.txt", bytes_of_text(prefix_to_as));
  write_front_files(plan.scenario, deployment_, threads_);
  for (uint32_t id = 0; id < relays_.size(); ++id)
    relays_[id].settings = read_text(deployment_.relay_file(id));
}

fs::path Relays::old_disk(uint32_t id) const { return deployment_.relay_dir(id) / "old-data"; }

void Relays::adopt_roster(std::string_view text) {
  write_file(deployment_.roster_file(), bytes_of_text(text));
  deployment_.roster = config::load_roster(deployment_.roster_file());
}

void Relays::start(const std::vector<ledger::BlockPtr>& prefix) {
  const std::vector<uint32_t> own = scenario::members(here_);
  for (const uint32_t id : own) {
    if (id == own[0]) {
      store_prefix(prefix, deployment_.data_dir(id), deployment_.roster->chain);
    } else {
      replace_folder(deployment_.data_dir(id), deployment_.data_dir(own[0]));
    }
  }
  prepare_start();
  for (uint32_t id = 0; id < conditions_.size(); ++id) bring_to(id, {.dead = false});
}

void Relays::wait_until_advertising() {
  const auto advertises = [](const auto& relay) {
    return relay.contains("tessera_relay_advertising");
  };
  swarm::Venue& venue = clock_.venue();
  const Instant limit = venue.now() + kStartPatience * relays_.size();
  while (venue.now() < limit &&
         std::ranges::count_if(metrics(), advertises) < std::popcount(here_)) {
    check_running();
    venue.sleep_for(kCalmPeriod);
  }
}

std::vector<std::optional<overview::Record>> Relays::findings() const {
  std::vector<std::optional<overview::Record>> records(relays_.size());
  for (const uint32_t id : scenario::members(here_))
    records[id] = overview::parse_record(findings_page(id));
  return records;
}

void Relays::wait_until_calm() const {
  swarm::Venue& venue = clock_.venue();
  const Instant limit = venue.now() + kCalmPatience;
  for (double before = slow_path_load(); venue.now() < limit;) {
    venue.sleep_for(kCalmPeriod);
    const double used = slow_path_load() - before;
    if (used < kCalmLoad * to_seconds(kCalmPeriod)) return;
    before += used;
  }
}

void Relays::schedule(Timeline& timeline) {
  for (const scenario::Event& event : plan_.scenario.events) {
    if (event.as<scenario::Revoke>()) {
      timeline.add(event.when.begin, [this, &event] { revoke(event.relays); });
    }
    const auto* kill = event.as<scenario::Kill>();
    if (!kill && !event.as<scenario::Pause>() && !event.as<scenario::Clock>() &&
        !event.as<scenario::FrontFault>())
      continue;
    for (const uint32_t id : scenario::members(event.relays)) {
      if (kill && kill->disk == Disk::old) replace_folder(old_disk(id), deployment_.data_dir(id));
      for (const uint32_t front : scenario::members(event.fronts)) {
        timeline.add(event.when,
                     [this, machine = plan_.scenario.machine_of(id, front)](Duration at) {
                       bring_to(machine, condition_at(plan_.scenario, machine, at));
                     });
      }
      if (!kill || kill->disk == Disk::kept) continue;
      timeline.add(event.when.begin, [this, id, kill] { relays_[id].next_disk = kill->disk; });
    }
  }
}

// The operator reloads those relays and one other. The rest must get the roster from their peers.
void Relays::revoke(scenario::RelaySet stolen) {
  deployment::replace_keys(deployment_, scenario::members(stolen));
  bool other_knows = false;
  for (uint32_t id = 0; id < relays_.size(); ++id) {
    const Condition& condition = conditions_[id];
    const bool runs = condition == Condition{.dead = false, .skew_s = condition.skew_s};
    if (scenario::has(stolen, id) ? condition.dead : !runs || std::exchange(other_knows, true))
      continue;
    if (is_here(id)) reload(id, condition);
  }
}

void Relays::bring_to(uint32_t id, const Condition& wanted) {
  const Condition before = std::exchange(conditions_[id], wanted);
  if (before == wanted || !is_here(id)) return;
  if (before.skew_s != wanted.skew_s) {
    write_file(
        deployment_.relay_file(id),
        bytes_of_text(fmt::format("{}clock_skew_s = {:f}\n", relays_[id].settings, wanted.skew_s)));
    if (!before.dead) reload(id, before);
  }
  change(id, before, wanted);
}

bool Relays::awaits_disk(uint32_t id) const {
  return id < relays_.size() && relays_[id].next_disk != Disk::kept;
}

void Relays::swap_disk(uint32_t id) {
  if (!awaits_disk(id)) return;
  const Disk disk = std::exchange(relays_[id].next_disk, Disk::kept);
  const fs::path data = deployment_.data_dir(id);
  if (disk == Disk::old) {
    replace_folder(data, old_disk(id));
  } else {
    fs::remove_all(data);
    fs::create_directory(data);
  }
}

std::vector<std::map<std::string, double>> Relays::metrics() const {
  std::vector<std::map<std::string, double>> all(relays_.size());
  for (const uint32_t id : scenario::members(here_)) {
    const Condition& now = conditions_[id];
    if (now.dead || now.frozen || now.killed[kSlowPart] || now.paused[kSlowPart]) continue;
    std::istringstream text(metrics_page(id));
    for (std::string line; std::getline(text, line);) {
      const size_t gap = line.rfind(' ');
      if (line.starts_with('#') || gap == std::string::npos) continue;
      if (const double value = std::stod(line.substr(gap)); value != 0)
        all[id][line.substr(0, gap)] = value;
    }
  }
  return all;
}

check::History Relays::stop() {
  std::vector<std::future<check::History>> parts(conditions_.size());
  for (uint32_t id = 0; id < parts.size(); ++id) {
    parts[id] = std::async(std::launch::async, [&, id] {
      if (!is_here(id)) return check::History();
      check::History history = end(id);
      if (id >= relays_.size()) return history;
      swap_disk(id);
      inspect_disk(settings::load_relay_config(deployment_.relay_file(id)), plan_.run.end, history);
      return history;
    });
  }
  check::History history;
  for (auto& part : parts) std::ranges::move(part.get(), std::back_inserter(history));
  return history;
}

}  // namespace tessera::lab
