#include "scenario/plan.h"

#include <algorithm>
#include <numeric>

#include "scenario/reach.h"
#include "scenario/series.h"

namespace tessera::scenario {
namespace {

// A fork's whole branch arrives at once, and no port carries several full blocks in 5 s. So unless
// `bytes` says otherwise, the branch shares the size of one block, and each block is at most this.
constexpr size_t kForkBlockBytes = 100'000;
// Lets what happens exactly on the last deadline be recorded.
constexpr Duration kRunMargin = 200ms;
// A piece of 1,180 bytes travels in an IP packet of 1,258.
constexpr double kUplinkFraming = 1258.0 / 1180;

Duration draw_rtt(Dice& dice, Range rtt_ms) { return from_seconds(dice.within(rtt_ms) / 1000); }

void draw_clients(Plan& plan) {
  const Scenario& scenario = plan.scenario;
  Dice dice(scenario.seed, Purpose::links);
  double total_hash = 0;
  for (uint32_t id = 0; id < scenario.clients(); ++id) {
    PlannedClient& client = plan.clients.emplace_back();
    client.client_class = scenario.class_index(id);
    const ClientClass& group = scenario.classes[client.client_class];
    for (uint32_t relay = 0; relay < scenario.relays; ++relay) {
      client.rtt.push_back(draw_rtt(dice, group.rtt_ms));
    }
    client.loss_percent = dice.within(group.loss_percent);
    client.downlink_mbit = dice.within(group.downlink_mbit);
    client.uplink_mbit = dice.within(group.uplink_mbit);
    client.known_tx_percent = dice.within(group.known_tx_percent);
    client.addresses = group.addresses;
    client.hidden.resize(group.hidden_addresses);
    client.address_owner = id - (id - group.first) % group.clients_per_address;
    if (!group.pool) continue;
    client.hash_percent =
        group.hash_percent ? *group.hash_percent / group.count : 1.0 / (1 + id - scenario.nodes);
    total_hash += client.hash_percent;
  }
  for (PlannedClient& client : plan.clients) client.hash_percent *= 100 / total_hash;
}

void place_clients(Plan& plan) {
  const Scenario& scenario = plan.scenario;
  Dice dice(scenario.seed, Purpose::places);
  for (PlannedClient& client : plan.clients) {
    const ClientClass& group = scenario.classes[client.client_class];
    if (!scenario.map) {
      client.access = draw_rtt(dice, group.rtt_ms) / 2;
      continue;
    }
    client.place = scenario.map->draw_client(dice);
    client.place = plan.clients[client.address_owner].place;
    client.access = draw_rtt(dice, group.access_ms);
    for (uint32_t relay = 0; relay < scenario.relays; ++relay) {
      client.rtt[relay] =
          client.access + fibre_rtt(client.place, scenario.map->relays[relay]) + kRelayAccess;
    }
  }
}

void draw_tx_lags(Plan& plan) {
  const auto* series = std::get_if<BlockSeries>(&plan.scenario.blocks);
  if (!series || !series->steady) return;
  Dice dice(plan.scenario.seed, Purpose::links, 1);
  for (PlannedClient& pool : std::span(plan.clients).last(plan.scenario.pools)) {
    pool.tx_lag = from_seconds(dice.unit() * to_seconds(series->spread));
  }
}

// So many of the list, at random.
std::vector<uint32_t> sample(std::vector<uint32_t> ids, double share, Dice& dice) {
  dice.shuffle(ids);
  ids.resize(std::lround(share * static_cast<double>(ids.size())));
  return ids;
}

std::vector<uint32_t> numbers(uint32_t first, uint32_t count) {
  std::vector<uint32_t> ids(count);
  std::iota(ids.begin(), ids.end(), first);
  return ids;
}

void draw_servers(Plan& plan) {
  Dice dice(plan.scenario.seed, Purpose::servers);
  for (const ClientClass& group : plan.scenario.classes) {
    for (const uint32_t id :
         sample(numbers(group.first, group.count), group.serving_percent / 100, dice)) {
      plan.clients[id].serves = true;
    }
  }
}

void draw_rogues(Plan& plan) {
  constexpr size_t kMixedKinds = static_cast<size_t>(Rogue::Kind::leave) + 1;
  std::vector<uint32_t> servers = numbers(0, plan.scenario.nodes);
  std::erase_if(servers, [&](uint32_t id) { return !plan.clients[id].serves; });
  Dice dice(plan.scenario.seed, Purpose::rogues);
  for (const Event& event : plan.scenario.events) {
    const auto* rogue = event.as<Rogue>();
    if (!rogue) continue;
    for (size_t turn = 0; const uint32_t client : sample(servers, rogue->share, dice)) {
      const auto next = static_cast<Rogue::Kind>(turn++ % kMixedKinds);
      plan.rogues.push_back(
          {client, rogue->kind == Rogue::Kind::mixed ? next : rogue->kind, event.when});
    }
  }
}

void draw_mesh(Plan& plan) {
  const Scenario& scenario = plan.scenario;
  Dice dice(scenario.seed, Purpose::mesh);
  plan.mesh.assign(scenario.relays, std::vector<MeshLink>(scenario.relays));
  for (uint32_t a = 0; a < scenario.relays; ++a) {
    for (uint32_t b = 0; b < a; ++b) {
      plan.mesh[a][b] = {draw_rtt(dice, scenario.mesh_rtt_ms),
                         dice.within(scenario.mesh_loss_percent)};
      if (const auto& map = scenario.map) {
        plan.mesh[a][b].rtt = fibre_rtt(map->relays[a], map->relays[b]) + 2 * kRelayAccess;
      }
      plan.mesh[b][a] = plan.mesh[a][b];
    }
  }
}

void route(Plan& plan) {
  const Scenario& scenario = plan.scenario;
  if (!scenario.topology && !scenario.nodes_by_prefix && !scenario.follow_advice &&
      !plan.anyone_serves() && scenario.during<Hijack>().empty()) {
    return;
  }
  const routing::Rehearsal internet(rehearsal_setup(plan));
  plan.relay_ases = internet.relay_ases();
  for (uint32_t id = 0; id < scenario.clients(); ++id) {
    plan.clients[id].addresses = internet.address_count(id);
    plan.clients[id].as = internet.client_as(id);
    plan.clients[id].prefix = internet.client_prefix(id);
    plan.clients[id].hidden.resize(internet.hidden_count(id));
    for (uint32_t address = internet.address_count(id);
         Whereabouts & at : plan.clients[id].hidden) {
      at = {internet.client_as(id, address), internet.client_prefix(id, address)};
      ++address;
    }
  }
  for (size_t index = 0; index < scenario.events.size(); ++index) {
    if (const auto* hijack = scenario.events[index].as<Hijack>()) {
      plan.hijacks.emplace(index, internet.hijack(hijack->order));
    }
  }
}

Span burst_before(Duration block) { return {block - kSendAheadLead, block - kSendAheadLead}; }

// Lays out the tree of blocks, and gives each its miner.
class BlockPlanner {
 public:
  explicit BlockPlanner(Plan& plan)
      : plan_(plan),
        blocks_(plan.blocks),
        reach_(plan),
        miners_(plan.scenario.seed, Purpose::miners),
        flaws_(plan.scenario.seed, Purpose::flaws) {}

  void lay_out() {
    std::multimap<Duration, Fork> forks;
    for (const Event& event : plan_.scenario.events) {
      if (const auto* fork = event.as<Fork>()) forks.emplace(event.when.begin, *fork);
    }
    const auto fork_before = [&](Duration moment) {
      for (; !forks.empty() && forks.begin()->first < moment; forks.erase(forks.begin())) {
        add_fork(forks.begin()->first, forks.begin()->second);
      }
    };
    const Spans hijacked =
        plan_.anyone_serves() || plan_.anyone_hides() ? plan_.scenario.during<Hijack>() : Spans{};
    size_t open_miners = 0;
    std::vector<int> listed_at;
    for (const ListedBlock& block : listed_blocks(plan_.scenario)) {
      fork_before(block.at);
      int parent = last();
      if (block.parent) parent = *block.parent < 0 ? -1 : listed_at[*block.parent];
      add({.at = block.at,
           .bytes = block.bytes,
           .pool = block.pool    ? *block.pool
                   : block.rival ? draw_other_miner()
                                 : draw_miner(),
           .parent = parent,
           .via = block.via,
           .transactions = block.transactions,
           .arrivals = block.arrivals.value_or(burst_before(block.at)),
           .flaw = block.flaws.empty() ? miner::Flaw::none : flaws_.one_of(block.flaws),
           .via_neighbours = !block.pool && hijacked.contains(block.at) && ++open_miners % 2 == 0});
      listed_at.push_back(last());
    }
    fork_before(kForever);
  }

 private:
  int last() const { return static_cast<int>(blocks_.size()) - 1; }
  int height_of(int block) const { return block < 0 ? block + 1 : blocks_[block].height; }
  int parent_of(int block) const { return block < 0 ? block - 1 : blocks_[block].parent; }

  void add(PlannedBlock block) {
    block.height = height_of(block.parent) + 1;
    block.valid =
        block.flaw == miner::Flaw::none && (block.parent < 0 || blocks_[block.parent].valid);
    block.pool = able_pool(block.pool, block.at);
    blocks_.push_back(std::move(block));
  }

  void add_fork(Duration at, const Fork& fork) {
    int parent = plan_.tip_at(at);
    for (uint32_t replaced = 1; replaced < fork.depth; ++replaced) parent = parent_of(parent);
    const size_t bytes =
        fork.bytes.value_or(std::min(plan_.largest_block() / fork.depth, kForkBlockBytes));
    const uint32_t pool = draw_miner();
    for (uint32_t made = 0; made < fork.depth; ++made) {
      add({.at = at, .bytes = bytes, .pool = pool, .parent = parent, .arrivals = burst_before(at)});
      parent = last();
    }
  }

  uint32_t draw_miner() {
    const Scenario& scenario = plan_.scenario;
    double percent = miners_.unit() * 100;
    for (uint32_t pool = 0; pool + 1 < scenario.pools; ++pool) {
      percent -= plan_.clients[scenario.client_of_pool(pool)].hash_percent;
      if (percent < 0) return pool;
    }
    return scenario.pools - 1;
  }

  uint32_t draw_other_miner() {
    const uint32_t pool = draw_miner();
    return pool == blocks_.back().pool ? (pool + 1) % plan_.scenario.pools : pool;
  }

  // If no pool can send, the first keeps trying until it can.
  uint32_t able_pool(uint32_t first, Duration at) const {
    const Scenario& scenario = plan_.scenario;
    for (uint32_t step = 0; step < scenario.pools; ++step) {
      const uint32_t pool = (first + step) % scenario.pools;
      if (reach_.sends_to_live_relay(scenario.client_of_pool(pool), at)) return pool;
    }
    return first;
  }

  Plan& plan_;
  std::vector<PlannedBlock>& blocks_;
  Reach reach_;
  Dice miners_;
  Dice flaws_;
};

// About what the event leaves a relay to replay, if that is long. The run lasts until it is due.
Duration backlog_after(const Plan& plan, const Event& event) {
  const Scenario& scenario = plan.scenario;
  const Kill::Disk disk = event.as<Kill>() ? event.as<Kill>()->disk : Kill::Disk::kept;
  Duration total{};
  for (const PlannedBlock& block : plan.blocks) {
    const bool missed = disk != Kill::Disk::kept || block.at >= event.when.begin;
    if (missed && block.at < event.when.end) total += replay_time(block.bytes);
  }
  constexpr uint64_t kBytesPerCoin = 31;  // A P2WPKH output.
  if (event.empties_disk())
    total += scenario.old_blocks * replay_time(0) + replay_time(scenario.old_coins * kBytesPerCoin);
  return scenario.long_backlogs && total > kLongBacklog ? total : 0s;
}

Span run_span(const Plan& plan) {
  const Scenario& scenario = plan.scenario;
  Span run{0s, 0s};
  std::vector<Duration> uplink_free(scenario.pools, -kForever);
  for (const PlannedBlock& block : plan.blocks) {
    Duration& sent = uplink_free[block.pool];
    sent = std::max(sent, block.at) + plan.uplink_time(block.pool, block.bytes);
    run.end = std::max(run.end, sent + kSubmitDeadline + kClientDeadline);
    for (uint32_t pool = 0; block.via_neighbours && pool < scenario.pools; ++pool) {
      run.end = std::max(run.end, block.at + plan.uplink_time(pool, block.bytes) + kSubmitDeadline +
                                      kClientDeadline);
    }
  }
  if (plan.anyone_hides() && !plan.hijacks.empty()) run.end += kHiddenWait;
  const Duration join_time = scenario.during<Flood>().empty() ? kClientDeadline : kAdmissionGoal;
  for (const ClientClass& group : scenario.classes) {
    if (group.join_at) run.end = std::max(run.end, *group.join_at + join_time);
  }
  for (const Event& event : scenario.events) {
    Duration settled = event.when.begin;
    if (event.when.end < kForever) {
      settled = event.when.end;
      if (event.as<Kill>() || event.as<Pause>() || event.as<FrontFault>())
        settled += kRestartGrace + backlog_after(plan, event);
      if (event.as<Partition>() || event.as<Hijack>()) settled += kHealGrace;
    }
    run = {std::min(run.begin, event.when.begin), std::max(run.end, settled + kClientDeadline)};
    if (event.as<Revoke>()) run.end = std::max(run.end, event.when.begin + kRosterDeadline);
  }
  run.end += kRunMargin;
  return run;
}

}  // namespace

bool Plan::anyone_serves() const { return std::ranges::any_of(clients, &PlannedClient::serves); }

bool Plan::anyone_hides() const {
  return std::ranges::any_of(clients, [](const auto& client) { return !client.hidden.empty(); });
}

size_t Plan::largest_block() const {
  size_t largest = 0;
  for (const PlannedBlock& block : blocks) largest = std::max(largest, block.bytes);
  return largest;
}

Duration Plan::rtt_between(uint32_t client, uint32_t other) const {
  const PlannedClient& a = clients[client];
  const PlannedClient& b = clients[other];
  return a.access + fibre_rtt(a.place, b.place) + b.access;
}

int Plan::tip_at(Duration moment) const {
  int tip = -1;
  int height = 0;
  for (const PlannedBlock& block : blocks) {
    if (!block.valid || block.at > moment || block.height <= height) continue;
    tip = static_cast<int>(&block - blocks.data());
    height = block.height;
  }
  return tip;
}

std::vector<uint32_t> Plan::rebound(size_t event) const {
  Dice dice(scenario.seed, Purpose::rebinds, event);
  return sample(numbers(0, scenario.clients()), scenario.events[event].as<Rebind>()->share, dice);
}

double Plan::uplink_seconds_per_byte(uint32_t client) const {
  const double mbit = clients[client].uplink_mbit;
  return mbit > 0 ? kUplinkFraming * 8 / (mbit * 1e6) : 0;
}

Duration Plan::uplink_time(uint32_t pool, size_t bytes) const {
  return from_seconds(static_cast<double>(bytes) *
                      uplink_seconds_per_byte(scenario.client_of_pool(pool)));
}

routing::RehearsalSetup rehearsal_setup(const Plan& plan) {
  const Scenario& scenario = plan.scenario;
  routing::RehearsalSetup setup{.seed = scenario.seed,
                                .topology = scenario.topology,
                                .placement = scenario.placement,
                                .relays = scenario.relays,
                                .follow_advice = scenario.follow_advice,
                                .nodes_by_prefix = scenario.nodes_by_prefix,
                                .prefixes_per_relay = scenario.prefixes_per_relay,
                                .pools_may_rent = scenario.pools_may_rent,
                                .one_way_paths = !scenario.two_way_attacker};
  for (const PlannedClient& client : plan.clients) {
    const ClientClass& group = scenario.classes[client.client_class];
    setup.clients.push_back({group.pool, client.hash_percent, group.addresses});
    setup.clients.back().serves = client.serves;
    setup.clients.back().hidden_addresses = group.hidden_addresses;
    if (group.clients_per_address > 1) setup.clients.back().nat_group = client.address_owner;
  }
  return setup;
}

Plan draw_plan(Scenario scenario) {
  Plan plan{.scenario = std::move(scenario)};
  draw_clients(plan);
  place_clients(plan);
  draw_tx_lags(plan);
  draw_servers(plan);
  draw_mesh(plan);
  route(plan);
  draw_rogues(plan);
  BlockPlanner(plan).lay_out();
  plan.run = run_span(plan);
  return plan;
}

}  // namespace tessera::scenario
