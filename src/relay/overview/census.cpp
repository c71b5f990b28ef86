#include "overview/census.h"

namespace tessera::overview {
namespace {

// A newcomer may turn out to be an heir for this long: until its forerunner counts as silent.
constexpr Duration kNewcomer = 2 * kSilence;
constexpr size_t kMostAbsent = Census::kMostClients / 8;

}  // namespace

std::vector<Group> groups_of(std::span<const Client* const> clients, Instant now) {
  struct Tally {
    Group group;
    std::array<uint32_t, kRouteNames.size()> routes{};
  };
  boost::unordered_flat_map<uint64_t, Tally> tallies;
  for (const Client* client : clients) {
    Tally& tally = tallies[client->prefix.key()];
    tally.group.prefix = client->prefix;
    ++(client->is_pool ? tally.group.pools : tally.group.nodes);
    ++tally.routes.at(static_cast<size_t>(route_of(*client, now)));
  }
  std::vector<Group> groups;
  groups.reserve(tallies.size());
  for (const auto& [key, tally] : tallies) {
    groups.emplace_back(tally.group).route =
        static_cast<Route>(std::ranges::max_element(tally.routes) - tally.routes.begin());
  }
  std::ranges::sort(groups, {}, [](const Group& group) {
    return std::tuple(~group.pools, ~group.nodes, group.prefix.key());
  });
  return groups;
}

uint32_t Census::Counts::of(uint64_t key) const {
  const auto found = counts.find(key);
  return found != counts.end() ? found->second : 0;
}

void Census::Counts::add(uint64_t key, int change) {
  uint32_t& count = counts[key];
  count += change;
  if (count == 0) counts.erase(key);
}

Prefix Census::prefix_of(wire::Network network) const {
  const auto origin = map_ ? map_->origin_of(network) : std::nullopt;
  if (!origin) return Prefix::of(network);
  const int rest = wire::kNetworkBits - origin->length;
  return {network >> rest << rest, origin->as, origin->length};
}

void Census::add_origins(std::vector<Group>& groups) const {
  for (size_t i = 0, count = map_ ? groups.size() : 0; i < count; ++i) {
    const Prefix prefix = groups[i].prefix;
    for (const uint32_t as : map_->shared_origins_of(prefix.first, prefix.length)) {
      if (as != prefix.as) groups.push_back({{prefix.first, as, prefix.length}});
    }
  }
}

bool Census::has_room(const Client& client, const Site* site) const {
  if (site != nullptr) return by_pool_.of(mark_of(site->pool)) < kMostPerPool;
  return size() < kMostClients && by_network_.of(client.network) < kMostPerNetwork &&
         in_as(client.prefix) < kMostClients / 4;
}

void Census::count(const Client& client, int change) {
  by_network_.add(client.network, change);
  by_prefix_.add(client.prefix.key(), change);
  by_owner_.add(client.prefix.owner(), change);
  if (client.is_pool) by_pool_.add(mark_of(site_of(client).pool), change);
}

Client* Census::add(const Client& client, const Site* site) {
  if (!has_room(client, site)) return nullptr;
  Client& added = clients_.emplace(client.tag, client).first->second;
  added.is_pool = site != nullptr;
  added.last_block = added.blocks = 0;
  for (auto& absent : absent_) {
    const auto found = absent.find(client.tag);
    if (found == absent.end()) continue;
    added.local.known = found->second.known_since;
    added.height = std::max(added.height, found->second.height);
    absent.erase(found);
  }
  if (const auto found = vanished_.find(client.tag); found != vanished_.end()) {
    added.local.settled = found->second - kClientDeadline;
    vanished_.erase(found);
  }
  if (site != nullptr) sites_.emplace(client.tag, *site);
  count(added, 1);
  return &added;
}

void Census::forget(uint64_t tag) {
  const Client& client = clients_.at(tag);
  if (absent_[0].size() == kMostAbsent) absent_[1] = std::exchange(absent_[0], {});
  if (!client.has_left) absent_[0][tag] = {client.known_since(), client.height};
  count(client, -1);
  clients_.erase(tag);
  sites_.erase(tag);
}

void Census::on_vanished(const Vanished& client) {
  if (clients_.contains(client.tag)) return;
  Instant& heard = vanished_.try_emplace(client.tag, client.heard).first->second;
  heard = std::max(heard, client.heard);
  if (vanished_.size() <= kMostAbsent) return;
  std::vector<Vanished> all = vanished();
  const auto middle = all.begin() + std::ssize(all) / 2;
  std::ranges::nth_element(all, middle, {}, &Vanished::heard);
  for (auto old = all.begin(); old != middle; ++old) vanished_.erase(old->tag);
}

std::vector<Vanished> Census::vanished() const {
  std::vector<Vanished> all;
  all.reserve(vanished_.size());
  for (const auto& [tag, heard] : vanished_) all.push_back({tag, heard});
  return all;
}

// The map may have changed, too.
void Census::move(Client& client, wire::Network network) {
  Client moved = client;
  moved.network = network;
  moved.prefix = prefix_of(network);
  if (moved.network == client.network && moved.prefix == client.prefix) return;
  count(client, -1);
  if (client.is_pool || has_room(moved, nullptr)) client = moved;
  count(client, 1);
}

const Client* Census::find(uint64_t tag) const {
  const auto found = clients_.find(tag);
  return found != clients_.end() && !found->second.has_left ? &found->second : nullptr;
}

bool Census::is_old(const wire::Report& report) const {
  const auto found = clients_.find(report.tag);
  if (found == clients_.end()) return false;
  return found->second.has_left ||
         (report.route < wire::Report::Route::leaving && report.uptime_ds != 0 &&
          report.uptime_ds <= found->second.uptime_ds);
}

Client* Census::on_sighting(const Sighting& sighting, std::string_view pool, uint8_t witness,
                            Instant at) {
  const wire::Report& report = sighting.report;
  const auto found = clients_.find(report.tag);
  Client* client = found != clients_.end() ? &found->second : nullptr;
  if (client == nullptr) {
    const Site site{report.tag, std::string(pool), {report.site.begin(), report.site.end()}};
    client = add({.tag = report.tag,
                  .network = sighting.network,
                  .prefix = prefix_of(sighting.network),
                  .first = at,
                  .direct = at,
                  .heard = at,
                  .witnesses = {witness, witness},
                  .local = {.started = at - report.uptime_ds * 100ms}},
                 pool.empty() ? nullptr : &site);
    if (client == nullptr) return nullptr;
  }
  const bool direct = report.route == wire::Report::Route::relay;
  if (direct && client->witnesses[0] != witness)
    client->witnesses = {witness, client->witnesses[0]};
  if (report.route >= wire::Report::Route::leaving && !std::exchange(client->has_left, true))
    client->heard = std::max(client->heard, at);
  if (is_old(report)) return client;

  client->uptime_ds = report.uptime_ds;
  client->route = static_cast<Route>(report.route);
  client->heard = std::max(client->heard, at);
  if (direct) {
    client->direct = client->heard;
    client->incident = 0;
    move(*client, sighting.network);
  }
  return client;
}

void Census::adopt(const Client& client, const Site* site) {
  const auto found = clients_.find(client.tag);
  if (found == clients_.end()) {
    add(client, site);
    return;
  }
  Client& own = found->second;
  const bool same_absence = own.direct < client.direct + kOverdue;
  const bool never_direct = own.direct == own.first && own.route != Route::relay;
  const bool was_back = client.direct >= own.direct + kOverdue;
  if (was_back || (own.incident == 0 && (same_absence || never_direct))) {
    own.incident = client.incident;
    if (own.is_pool && site != nullptr) site_of(own).mining = site->mining;
  }
  if (never_direct || client.direct > own.direct) {
    own.direct = client.direct;
    own.witnesses = client.witnesses;
  }
  own.height = std::max(own.height, client.height);
  if (client.heard > own.heard) own.route = client.route;
  own.heard = std::max(own.heard, client.heard);
  own.first = std::min(own.first, client.first);
  own.local.vouched = std::max(own.local.vouched, client.local.vouched);
  own.is_heir |= client.is_heir;
  own.has_left |= client.has_left;
}

uint64_t Census::estate_of(const Client& client) const {
  return client.is_pool ? mark_of(sites_.at(client.tag).pool) : client.network;
}

std::vector<Census::Succession> Census::find_heirs(Instant now) {
  std::vector<const Client*> silent;
  boost::unordered_flat_map<uint64_t, std::vector<Client*>> newcomers;
  for (const Client& client : clients()) {
    if (client.has_left ? client.incident == 0 : route_of(client, now) != Route::none) continue;
    silent.push_back(&client);
    newcomers.try_emplace(estate_of(client));
  }
  if (silent.empty()) return {};
  const auto is_new = [&](const Client& client) {
    return !client.is_heir && now < client.first + kNewcomer;
  };
  for (Client& client : clients()) {
    if (client.has_left || !(client.is_pool || is_new(client))) continue;
    if (const auto estate = newcomers.find(estate_of(client)); estate != newcomers.end())
      estate->second.push_back(&client);
  }
  std::vector<Succession> replaced;
  for (const Client* gone : silent) {
    const auto succeeds = [&](const Client* heir) {
      if (gone->is_pool && heir->is_pool && heir->network == gone->network &&
          heir->route == Route::relay && heir->direct >= gone->heard + kOverdue &&
          site_of(*heir).name == site_of(*gone).name)
        return true;
      if (!is_new(*heir) || heir->first <= gone->heard ||
          heir->heard < gone->heard + wire::kReportPeriod)
        return false;
      // It ran beside the other. An uptime that has leapt says nothing.
      const Instant started = heir->local.started;
      if (!gone->has_left && started < gone->heard - 100ms && started > heir->first - kNewcomer)
        return false;
      return heir->network == gone->network || site_of(*heir).name == site_of(*gone).name;
    };
    const std::vector<Client*>& candidates = newcomers.at(estate_of(*gone));
    const auto found = std::ranges::find_if(candidates, succeeds);
    if (found == candidates.end()) continue;
    Client& heir = **found;
    heir.is_heir = true;
    if (heir.route != Route::relay && heir.incident == 0) {
      heir.incident = gone->incident;
      if (heir.is_pool) site_of(heir).mining = site_of(*gone).mining;
    }
    replaced.push_back({*gone, heir});
  }
  for (const Succession& each : replaced) forget(each.gone.tag);
  return replaced;
}

Share Census::mining_of(const Client& client) const {
  const Site& site = sites_.at(client.tag);
  const uint32_t sites = std::max(by_pool_.of(mark_of(site.pool)), 1U);
  return {
      site.mining.ppm / sites, {site.mining.unknown_ppm.value / sites}, site.mining.unclaimed_ppm};
}

uint32_t Census::in_largest_as() const {
  uint32_t largest = 0;
  for (const auto& [owner, count] : by_owner_.counts) largest = std::max(largest, count);
  return largest;
}

void Census::check() const {
  Counts networks;
  for (const Client& client : clients()) {
    assert(client.is_pool == sites_.contains(client.tag));
    networks.add(client.network, 1);
  }
  assert(networks.counts == by_network_.counts);
  assert(size() <= kMostClients + sites_.size());
}

}  // namespace tessera::overview
