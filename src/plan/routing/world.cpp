#include "routing/world.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/error.h"
#include "routing/advice.h"
#include "routing/caida.h"
#include "routing/placement.h"
#include "routing/synthetic.h"

namespace tessera::routing {
namespace {

constexpr uint32_t kUnlisted = UINT32_MAX;  // As the number of a prefix.

Ground read_ground(const RehearsalSetup& setup) {
  Ground ground{setup.topology ? read_caida(*setup.topology) : synthetic_internet(setup.seed)};
  if (setup.nodes_by_prefix) {
    const Sheet sheet(*setup.nodes_by_prefix);
    ground.census = read_census(sheet, sheet.column("nodes"), ground.graph);
    sheet.name_unused_columns();
  }
  return ground;
}

// Fills a world in: first the public addresses, then the relays, then what pools add.
class Builder {
 public:
  Builder(World& world, const RehearsalSetup& setup, const Census& census)
      : world_(world),
        setup_(setup),
        random_(~setup.seed),
        hosting_(world.graph, census, random_) {}

  void run() {
    draw_public_prefixes();
    const bool safe = setup_.placement == PlacementMode::kSafe;
    if (world_.hosts.empty()) world_.hosts = safe ? safe_hosts() : naive_hosts();
    if (!setup_.pools_may_rent) move_pools_out_of_hosts();
    add_public_addresses();

    if (safe) world_.pinning = world_.hosts;
    world_.trusted = world_.hosts;
    const std::vector<PoolSite> sites = pool_sites();
    for (const PoolSite& site : sites) {
      if (site.own_network) world_.trusted.push_back(world_.graph.asn(site.as));
    }
    if (safe && setup_.advised_second_network && setup_.pools_may_rent) shelter_second_addresses();
    if (safe && setup_.follow_advice) follow_advice(sites);
    draw_further_addresses();
    draw_hidden_addresses();
  }

 private:
  void draw_public_prefixes() {
    double hash_power = 0;
    for (const RehearsalClient& client : setup_.clients) hash_power += client.hash_share;
    std::map<uint32_t, Hosting::Prefix> prefix_of_group;
    for (const RehearsalClient& client : setup_.clients) {
      const Hosting::Prefix drawn = hosting_.draw_prefix();
      drawn_.push_back(client.nat_group
                           ? prefix_of_group.try_emplace(*client.nat_group, drawn).first->second
                           : drawn);
      world_.clients.push_back(
          {.pool = client.pool,
           .mining_share = hash_power > 0 ? client.hash_share / hash_power : 0});
    }
  }

  std::map<Asn, uint32_t> clients_by_as() const {
    std::map<Asn, uint32_t> counts;
    for (const Hosting::Prefix& prefix : drawn_) ++counts[prefix.as];
    return counts;
  }

  std::vector<Asn> naive_hosts() const {
    std::vector<Asn> hosts = hosting_.largest_first();
    if (hosts.size() < setup_.relays) {
      throw InputError("the topology has too few ASes for {} relays", setup_.relays);
    }
    std::map<Asn, uint32_t> counts = clients_by_as();
    std::ranges::stable_sort(hosts, std::greater{}, [&](Asn as) { return counts[as]; });
    hosts.resize(setup_.relays);
    return hosts;
  }

  // Clients by number and pools by hash power count alike.
  std::vector<Asn> safe_hosts() const {
    const AsGraph& graph = world_.graph;
    std::map<AsId, double> weights;
    for (size_t i = 0; i < drawn_.size(); ++i) {
      weights[graph.at(drawn_[i].as)] +=
          world_.clients[i].mining_share + 1 / static_cast<double>(drawn_.size());
    }
    if (weights.empty()) weights[graph.at(hosting_.largest_first()[0])] = 1;
    return graph.asns(
        place(graph, Demand(weights), {.relays = setup_.relays}, kQuick, world_.seed));
  }

  // Whoever shares a pool's address moves with it.
  void move_pools_out_of_hosts() {
    for (size_t pool = 0; pool < drawn_.size(); ++pool) {
      if (!world_.clients[pool].pool || std::ranges::count(world_.hosts, drawn_[pool].as) == 0) {
        continue;
      }
      drawn_[pool] = hosting_.draw_prefix_outside(world_.hosts);
      const auto group = setup_.clients[pool].nat_group;
      for (size_t other = 0; group && other < drawn_.size(); ++other) {
        if (setup_.clients[other].nat_group == group) drawn_[other] = drawn_[pool];
      }
    }
  }

  uint32_t index_of(const Hosting::Prefix& prefix) {
    const auto [entry, is_new] = index_of_.try_emplace(prefix, world_.prefixes.size());
    if (is_new) world_.prefixes.push_back({prefix.as, prefix.number, prefix.longest});
    return entry->second;
  }

  void add_address(uint32_t client, const Hosting::Prefix& prefix) {
    world_.clients[client].prefixes.push_back(index_of(prefix));
  }

  void add_public_addresses() {
    for (uint32_t id = 0; id < drawn_.size(); ++id) {
      add_address(id, drawn_[id]);
      const PlacedClient& client = world_.clients[id];
      ClientPrefix& prefix = world_.prefixes[client.prefixes[0]];
      ++(client.pool ? prefix.pools : prefix.nodes);
      prefix.mining_share += client.mining_share;
      if (client.pool) pools_.push_back(id);
      if (!client.pool && setup_.clients[id].serves) world_.start_serving(id);
    }
  }

  // A pool runs its own network if it is alone in an AS without customers.
  std::vector<PoolSite> pool_sites() const {
    const std::map<Asn, uint32_t> counts = clients_by_as();
    std::vector<PoolSite> sites;
    for (const uint32_t pool : pools_) {
      const Hosting::Prefix& prefix = drawn_[pool];
      const AsId as = world_.graph.at(prefix.as);
      sites.push_back(
          {as, counts.at(prefix.as) == 1 && world_.graph.customers(as).empty(), prefix.longest});
    }
    return sites;
  }

  void shelter_second_addresses() {
    const Placement hosts = world_.graph.at(world_.hosts);
    for (const uint32_t pool : pools_) {
      if (setup_.clients[pool].addresses < 2) continue;
      const auto relays = shelters(world_.graph, hosts, world_.graph.at(world_.as_of(pool)));
      if (!relays.empty()) add_address(pool, {world_.hosts[relays[0]], kUnlisted});
    }
  }

  void follow_advice(std::span<const PoolSite> sites) {
    const std::vector<Advice> all = advise(world_.graph, world_.graph.at(world_.hosts), sites,
                                           {.may_rent = setup_.pools_may_rent});
    std::vector<Link> links = world_.graph.links();
    for (size_t i = 0; i < pools_.size(); ++i) {
      const uint32_t pool = pools_[i];
      const Advice& advice = all[i];
      const std::vector<uint32_t>& prefixes = world_.clients[pool].prefixes;
      const Asn as = world_.as_of(pool);
      if (advice.remedy == Remedy::kOwnPrefix) world_.prefixes[prefixes[0]].longest = true;
      if (advice.remedy == Remedy::kHiddenAddress) advised_to_hide_.insert(pool);
      if (advice.remedy == Remedy::kSecondAddress && prefixes.size() == 1) {
        add_address(pool, {world_.hosts[advice.relays[0]], kUnlisted});
      }
      if (advice.remedy == Remedy::kPeering) {
        world_.pinning.push_back(as);
        for (const uint32_t relay : advice.relays) {
          if (as != world_.hosts[relay])
            links.push_back({as, world_.hosts[relay], Relation::kPeer});
        }
      }
    }
    world_.graph = AsGraph(links);
  }

  // The ASes in which the client's next address may not be.
  std::vector<Asn> barred_to(uint32_t id) const {
    const PlacedClient& client = world_.clients[id];
    std::vector<Asn> barred;
    if (client.pool && !setup_.pools_may_rent) barred = world_.hosts;
    for (uint32_t address = 0; address < client.prefixes.size() + client.hidden.size(); ++address)
      barred.push_back(world_.as_of(id, address));
    return barred;
  }

  void draw_further_addresses() {
    for (uint32_t id = 0; id < world_.clients.size(); ++id) {
      while (world_.clients[id].prefixes.size() < setup_.clients[id].addresses)
        add_address(id, {hosting_.draw_other_than(barred_to(id)), kUnlisted});
    }
  }

  // They are drawn last, so that a world with them differs in nothing else from one without.
  void draw_hidden_addresses() {
    for (const uint32_t pool : pools_) {
      const size_t count =
          std::max<size_t>(setup_.clients[pool].hidden_addresses, advised_to_hide_.count(pool));
      while (world_.clients[pool].hidden.size() < count) {
        world_.hidden_prefixes.push_back(index_of(hosting_.draw_prefix_outside(barred_to(pool))));
        world_.clients[pool].hidden.push_back(world_.hidden_prefixes.size() - 1);
      }
    }
  }

  World& world_;
  const RehearsalSetup& setup_;
  std::mt19937_64 random_;
  Hosting hosting_;
  std::vector<Hosting::Prefix> drawn_;  // By client.
  std::map<Hosting::Prefix, uint32_t> index_of_;
  std::vector<uint32_t> pools_;
  std::set<uint32_t> advised_to_hide_;
};

}  // namespace

World::World(const RehearsalSetup& setup) : World(setup, read_ground(setup)) {}

World::World(const RehearsalSetup& setup, Ground ground)
    : seed(setup.seed),
      graph(std::move(ground.graph)),
      hosts(std::move(ground.hosts)),
      prefixes_per_relay(setup.prefixes_per_relay),
      kept(setup.kept),
      one_way_paths(setup.one_way_paths) {
  if (std::max<size_t>(hosts.size(), setup.relays) > kMostRelays) {
    throw InputError("there can be at most {} relays", kMostRelays);
  }
  if (prefixes_per_relay == 0) throw InputError("a relay needs at least one prefix");
  Builder(*this, setup, ground.census).run();
}

uint32_t World::prefix_of(uint32_t client, uint32_t address) const {
  const PlacedClient& placed = clients[client];
  return address < placed.prefixes.size()
             ? placed.prefixes[address]
             : hidden_prefixes[placed.hidden[address - placed.prefixes.size()]];
}

void World::forget_hidden_addresses() {
  for (PlacedClient& client : clients) client.hidden.clear();
  hidden_prefixes.clear();
}

bool World::add_server_in(Asn as) {
  std::optional<uint32_t> best;
  const auto drawbacks = [&](uint32_t node) {
    const ClientPrefix& prefix = prefixes[clients[node].prefixes[0]];
    return std::tuple(prefix.servers, !prefix.longest, prefix.pools, prefix.nodes);
  };
  for (uint32_t node = 0; node < clients.size(); ++node) {
    if (clients[node].pool || clients[node].serves || as_of(node) != as) continue;
    if (!best || drawbacks(node) < drawbacks(*best)) best = node;
  }
  if (best) start_serving(*best);
  return best.has_value();
}

void World::start_serving(uint32_t client) {
  clients[client].serves = true;
  ++prefixes[clients[client].prefixes[0]].servers;
}

}  // namespace tessera::routing
