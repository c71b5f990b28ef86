#include "overview/incidents.h"

#include "overview/grounds.h"

namespace tessera::overview {
namespace {

using Told = Incident::Told;

// Losses within this count as together. Routes converge in less.
constexpr Duration kWave = 30s;
constexpr Duration kJoining = 1min;
// A client of which no relay in reach can say anything is kept this long.
constexpr Duration kDoubt = 5min;
constexpr Duration kRestart = 1min;
// For all incidents together, at 23 bytes each; and for each one beyond that.
constexpr size_t kMostGroups = 1 << 16;
constexpr size_t kLeastGroups = 32;

// Pools may be back while nodes still come to light.
void grow(Extent& worst, Extent larger) {
  if (larger.mining.ppm < worst.mining.ppm) {
    larger.sites = std::move(worst.sites);
    larger.mining = worst.mining;
    larger.silent_mining = worst.silent_mining;
  }
  worst = std::move(larger);
}

Instant last_direct(std::span<Client* const> clients) {
  return std::ranges::max(clients, {}, &Client::direct)->direct;
}

}  // namespace

void Incidents::weigh_pools(const Clients& clients, Instant at) {
  const auto unweighed = [](const Client* client) {
    return client->is_pool && client->incident == 0;
  };
  if (std::ranges::none_of(clients, unweighed)) return;
  std::map<std::string, Share> shares = shares_(at);
  for (const Client* client : clients) {
    if (!unweighed(client)) continue;
    Site& site = census_.site_of(*client);
    site.mining = shares[site.pool];
  }
}

Incident& Incidents::incident_for(Instant since, Instant now) {
  const bool full = std::ranges::count_if(incidents_, &Incident::lasts) >= ptrdiff_t{kMostLasting};
  for (Incident& incident : incidents_ | std::views::reverse) {
    if (incident.lasts() && (full || since < incident.since + kJoining)) return incident;
  }
  return incidents_.emplace_back(Incident{.id = ++last_id_, .since = since, .noticed = now});
}

void Incidents::strike(const Clients& lost, const Clients& overdue, Instant now) {
  if (lost.empty() || std::ranges::all_of(overdue, &Client::incident)) return;
  weigh_pools(overdue, last_direct(overdue) + wire::kReportPeriod / 2);
  const Grounds firm(census_, lost, std::nullopt, now);
  if (std::ranges::none_of(lost, [&](const Client* each) { return firm.cover(*each); })) return;
  const Grounds grounds(census_, overdue, std::nullopt, now);
  Clients struck;
  std::ranges::copy_if(overdue, std::back_inserter(struck), [&](const Client* each) {
    return each->incident == 0 && grounds.cover(*each);
  });
  if (struck.empty()) return;
  const uint32_t id = incident_for(last_direct(struck), now).id;
  for (Client* client : struck) client->incident = id;
}

void Incidents::release(const Incident& incident, Clients& members, Instant now) {
  // Once four in five are back, the rest need grounds of their own.
  const Grounds grounds(census_, members, incident.worst.clients() / 5, now);
  std::erase_if(members, [&](Client* client) {
    if (client->has_left || route_of(*client, now) != Route::none) return false;
    if (grounds.cover(*client) && now < client->heard + kGone) return false;
    client->incident = 0;
    client->local.released = now;
    return true;
  });
}

Incidents::Review Incidents::review(Instant now) {
  Clients lost;
  Clients overdue;
  std::vector<Client> gone;
  for (Client& client : census_.clients()) {
    if (client.has_left && now >= client.heard + kRestart) client.incident = 0;
    if (witnesses_.watch(client)) client.local.vouched = now;
    if (now < client.direct + kOverdue) continue;
    // A peer that has restarted meanwhile learns from the record that it has left.
    if (client.has_left && now < client.heard + kSilence) continue;
    // It may be only the last to come back.
    if (client.is_released()) {
      if (now >= client.local.released + kWave) gone.push_back(client);
      continue;
    }
    const bool silent = route_of(client, now) == Route::none;
    const Instant since = !silent ? std::max(client.direct, witnesses_.watching_since(own_))
                          : witnesses_.watch(client) ? client.direct
                                                     : kNever;
    const Duration missed = now - std::min(since, now);
    const bool in_wave = missed < kSilence + kWave;
    if (silent && client.incident == 0 &&
        (client.has_left || !in_wave || now >= client.heard + kDoubt)) {
      gone.push_back(client);
    } else if (in_wave && !client.has_left) {
      if (missed >= kOverdue) overdue.push_back(&client);
      if (missed >= kSilence) lost.push_back(&client);
    }
  }
  strike(lost, overdue, now);
  for (const Client& client : gone) {
    census_.forget(client.tag);
    if (!client.has_left && client.uptime_ds != 0) census_.on_vanished({client.tag, client.heard});
  }

  std::map<uint32_t, Clients> members;
  if (std::ranges::any_of(incidents_, &Incident::lasts)) {
    for (Client& client : census_.clients()) {
      if (client.incident != 0) members[client.incident].push_back(&client);
    }
  }
  for (Incident& incident : incidents_) {
    if (!incident.lasts()) continue;
    Clients& its = members[incident.id];
    if (incident.worst.clients() > 0) release(incident, its, now);
    if (its.size() > incident.worst.clients()) {
      grow(incident.worst, extent_of(its, incident.worst.causes.value, now));
    } else if (2 * its.size() > incident.worst.clients() && now < incident.noticed + kJoining) {
      blame_.assign(incident.worst, its, now);  // Calls and detours take time to show.
    }
    if (its.empty()) incident.until = now;
  }
  std::vector<Incident> changed;
  for (Incident& incident : incidents_) {
    const Told due = incident.lasts() ? Told::beginning : Told::end;
    const Told before = std::exchange(incident.told, due);
    if (before != due && (incident.lasts() || before == Told::beginning))
      changed.push_back(incident);
  }
  trim(now);
  return {std::move(changed), std::move(gone)};
}

void Incidents::trim(Instant now) {
  std::erase_if(incidents_, [&](const Incident& each) { return each.until < now - kHistory; });
  while (incidents_.size() > kMostKept) {
    incidents_.erase(std::ranges::min_element(incidents_, {}, [](const Incident& each) {
      return std::tuple(each.lasts(), each.worst.mining.ppm, each.worst.clients());
    }));
  }
  size_t room = kMostGroups;
  for (Incident& incident : incidents_ | std::views::reverse) {
    incident.worst.keep_groups(std::max(room, kLeastGroups));
    room -= std::min(room, incident.worst.groups.size());
  }
}

Extent Incidents::extent_of(std::span<const Client* const> members, const Causes& earlier,
                            Instant now) const {
  Extent extent{.groups = groups_of(members, now), .causes = {earlier}};
  for (const Client* client : members) {
    const Route route = route_of(*client, now);
    if (!client->is_pool) {
      ++extent.nodes;
      extent.silent_nodes += route == Route::none ? 1 : 0;
      continue;
    }
    const Site& site = census_.sites().at(client->tag);
    const Share share = census_.mining_of(*client);
    extent.mining.add(share);
    if (route == Route::none) extent.silent_mining.add(share);
    extent.sites.push_back({site.pool, site.name, client->prefix, route, share});
  }
  std::ranges::sort(extent.sites, {}, [](const Extent::StruckSite& site) {
    return std::pair(~site.mining.ppm, std::tie(site.pool, site.name, site.prefix));
  });
  blame_.assign(extent, members, now);
  return extent;
}

Extent Incidents::extent_of(const Incident& incident, Instant now) const {
  std::vector<const Client*> members;
  for (const Client& client : census_.clients()) {
    if (client.incident == incident.id) members.push_back(&client);
  }
  return extent_of(members, {}, now);
}

void Incidents::merge(const Record& record) {
  std::map<uint32_t, uint32_t> lasting;  // this relay's ids, by the record's
  for (const Incident& theirs : record.incidents) {
    auto own = std::ranges::find_if(incidents_, [&](const Incident& each) {
      return std::chrono::abs(each.since - theirs.since) < kJoining && each.since < theirs.until &&
             theirs.since < each.until;
    });
    if (own == incidents_.end()) {
      if (theirs.lasts() && lasting.size() >= kMostLasting) continue;
      own = incidents_.insert(
          std::ranges::upper_bound(incidents_, theirs.since, {}, &Incident::since), theirs);
      own->id = ++last_id_;
      if (record.relay != own_) own->told = theirs.lasts() ? Told::nothing : Told::end;
    } else if (theirs.worst.clients() > own->worst.clients()) {
      own->worst = theirs.worst;
    }
    if (own->lasts() && theirs.lasts()) lasting[theirs.id] = own->id;
    if (own->lasts() &&
        theirs.until < std::max(witnesses_.watching_since(own_), witnesses_.hearing_since())) {
      own->until = theirs.until;
      std::vector<uint64_t> members;
      for (const Client& client : census_.clients()) {
        if (client.incident == own->id) members.push_back(client.tag);
      }
      for (const uint64_t tag : members) census_.forget(tag);
    }
  }
  std::map<uint64_t, const Site*> sites;
  for (const Site& site : record.sites) sites[site.tag] = &site;
  for (Client client : record.clients) {
    const auto id = lasting.find(client.incident);
    client.incident = id != lasting.end() ? id->second : 0;
    if (record.relay != own_) client.local.vouched = record.now;
    census_.adopt(client, client.is_pool ? sites[client.tag] : nullptr);
  }
  for (const Vanished& client : record.vanished.value) census_.on_vanished(client);
}

void Incidents::check() const {
  for (const Client& client : census_.clients()) {
    const auto its = std::ranges::find(incidents_, client.incident, &Incident::id);
    assert(client.incident == 0 || (its != incidents_.end() && its->lasts()));
  }
}

}  // namespace tessera::overview
