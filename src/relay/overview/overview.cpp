#include "overview/overview.h"

namespace tessera::overview {
namespace {

size_t room_in_news() {
  static const size_t room = wire::kMaxPayload - wire::encoded_size(News{});
  return room;
}

PassageNews news_of(const Block& block, Instant now) {
  const Passage& own = block.passages.front();
  const Origin origin = block.origin();
  return {block.hash,
          block.height,
          block.bytes,
          origin.pool.empty() ? 0 : mark_of(origin.pool) - (origin.claimed ? 0 : 1),
          {now - own.offered, now - own.given, now - own.held, now - own.announced}};
}

Instant when_pools_joined(const Census& census) {
  Instant first = kNever;
  for (const Client& client : census.clients()) {
    if (client.is_pool) first = std::min({first, client.first, client.local.started});
  }
  return first;
}

}  // namespace

Overview::Overview(wire::RelayId id, wire::RosterPtr roster, uint64_t seed, Broadcast broadcast)
    : id_(id),
      broadcast_(std::move(broadcast)),
      incidents_(id, census_, witnesses_, blame_,
                 [this](Instant until) {
                   return blocks_.shares(*roster_, stated_shares_, when_pools_joined(census_),
                                         until);
                 }),
      news_{.run = static_cast<uint32_t>(wire::siphash({seed, 0}, {}))} {
  set_roster(std::move(roster));
}

void Overview::set_roster(wire::RosterPtr roster) {
  roster_ = std::move(roster);
  witnesses_.set_roster(*roster_);
  blame_.set_roster(roster_);
  paths_.set_roster(roster_);
  mining_.set_roster(*roster_);
  pools_.clear();
  for (const wire::RosterPool& pool : roster_->pools) pools_[mark_of(pool.name)] = pool.name;
  std::vector<uint64_t> dismissed;
  for (const auto& [tag, site] : census_.sites()) {
    if (!pools_.contains(mark_of(site.pool))) dismissed.push_back(tag);
  }
  for (const uint64_t tag : dismissed) census_.forget(tag);
}

std::string_view Overview::pool_named(PoolMark mark) const {
  const auto found = pools_.find(mark);
  return found != pools_.end() ? found->second : "";
}

bool Overview::take(const Sighting& sighting, wire::RelayId witness, Instant at) {
  const std::string_view pool = sighting.pool.empty() ? "" : pool_named(sighting.pool.front());
  if (pool.empty() != sighting.pool.empty()) return false;
  Client* client = census_.on_sighting(sighting, pool, witness, at);
  if (client == nullptr) {
    ++uncounted_;
    return false;
  }
  blocks_.on_report(*client, pool, sighting.report, at);
  return true;
}

void Overview::on_report(const wire::Report& report, wire::Network network, std::string_view pool,
                         Instant now) {
  Sighting sighting{.network = network, .report = report};
  if (!pool.empty()) sighting.pool = {mark_of(pool)};
  if (pool.empty()) sighting.report.site.clear();
  const bool is_old = census_.is_old(report);
  if (!take(sighting, id_, now) || is_old) return;
  const size_t bytes = wire::encoded_size(sighting);
  if (news_bytes_ + bytes > room_in_news() || news_.sightings.size() == news_.sightings.capacity())
    send_news(now);
  news_.sightings.push_back(sighting);
  sighted_.push_back(now);
  news_bytes_ += bytes;
}

void Overview::on_passage(const Block& block) {
  blocks_.on_passage(block);
  passages_.push_back(block);
  repeats_.push_back(block);
}

// Passages go first, since a peer drops what is reported of a block that it does not know.
void Overview::send_news(Instant now) {
  const auto send = [&](News& news) {
    news.serial = ++news_.serial;
    witnesses_.on_news(id_, news, now);
    broadcast_(news);
    news.passages.clear();
    news.sightings.clear();
  };
  News of_blocks{.run = news_.run, .vitals = news_.vitals};
  for (const Block& block : passages_) {
    of_blocks.passages.push_back(news_of(block, now));
    if (of_blocks.passages.size() == of_blocks.passages.capacity() || &block == &passages_.back())
      send(of_blocks);
  }
  for (size_t i = 0; i < sighted_.size(); ++i)
    news_.sightings[i].ago_ms = std::clamp<int64_t>((now - sighted_[i]) / 1ms, 0, UINT16_MAX);
  if (passages_.empty() || !sighted_.empty()) send(news_);
  passages_.clear();
  sighted_.clear();
  news_bytes_ = 0;
}

void Overview::on_news(wire::RelayId from, const News& news, Instant sent) {
  if (!witnesses_.on_news(from, news, sent)) return;
  for (const PassageNews& told : news.passages) {
    const auto at = [&](size_t stage) {
      return sent - std::clamp<Duration>(told.ago.at(stage), 0s, kHistory);
    };
    Block block{.hash = told.block,
                .height = told.height,
                .bytes = told.bytes,
                .passages = {{from, at(0), at(1), at(2), at(3)}}};
    block.set_origin({std::string(pool_named(told.pool | 1)), (told.pool & 1) != 0});
    blocks_.on_passage(block);
  }
  for (const Sighting& sighting : news.sightings)
    take(sighting, from, sent - sighting.ago_ms * 1ms);
}

void Overview::tick(const Vitals& vitals, Instant now) {
  news_.vitals = vitals;
  send_news(now);
  passages_ = std::exchange(repeats_, {});
  witnesses_.review(now);
  blame_.advance(now);
  paths_.advance(now);
  for (const auto& [id, relay] : witnesses_.relays()) {
    // News repeat the vitals until the relay's next tick, which may be late.
    blocks_.on_relay_tip(id, relay.vitals.height, relay.heard - relay.vitals.uptime_s * 1s,
                         relay.heard - kTick * 3 / 2);
  }
  blocks_.advance(now, overdue_clients());
  for (const auto& [gone, heir] : census_.find_heirs(now)) blocks_.on_restart(gone, heir);
  Incidents::Review review = incidents_.review(now);
  for (const Client& gone : review.gone) blocks_.on_gone(gone);
  for (Incident& changed : review.changed) {
    ++change_count_;
    if (changes_.size() < 2 * Incidents::kMostLasting) changes_.push_back(std::move(changed));
  }
}

void Overview::merge(const Record& record) {
  if (record.relay == id_) witnesses_.resume(record.now);
  incidents_.merge(record);
  blocks_.merge(record.history, record.now);
  set_roster(roster_);
}

bool Overview::answers_for(const Client& client) const {
  return client.incident != 0 || (witnesses_.watch(client) && !client.is_released());
}

std::vector<const Client*> Overview::overdue_clients() const {
  std::vector<const Client*> overdue;
  for (const Client& client : census_.clients()) {
    if (blocks_.is_overdue(client)) overdue.push_back(&client);
  }
  return overdue;
}

Record Overview::record(Part part, Instant now, WallTime wall) const {
  Record record{.now = now, .wall_ms = wall.time_since_epoch().count(), .relay = id_};
  if (part == Part::prefixes) {
    for (const wire::RosterRelay& relay : roster_->relays) {
      for (const auto& addresses : {relay.addresses, relay.mesh_addresses}) {
        for (const wire::Endpoint& address : addresses)
          record.groups.push_back({census_.prefix_of(wire::network_of(address))});
      }
    }
    std::vector<const Client*> clients;
    for (const Client& client : census_.clients()) {
      if (!client.has_left) clients.push_back(&client);
    }
    std::ranges::copy(groups_of(clients, now), std::back_inserter(record.groups));
    census_.add_origins(record.groups);
    return record;
  }
  record.incidents = incidents_.all();
  record.vanished.value = census_.vanished();
  if (part == Part::findings) {
    for (const wire::RosterRelay& relay : roster_->relays) record.listed.relays.push_back(relay.id);
    for (const Client& client : census_.clients()) {
      if (route_of(client, now) != Route::none || client.has_left || client.uptime_ds == 0)
        continue;
      if (answers_for(client)) {
        record.clients.push_back(client);
      } else {
        record.vanished.value.push_back({client.tag, client.heard});
      }
    }
    record.history = blocks_.history_with(overdue_clients());
    for (Incident& incident : record.incidents) {
      if (incident.lasts()) incident.present = incidents_.extent_of(incident, now);
    }
    return record;
  }
  // What nobody has taken yet must be told by the next run.
  for (const Incident& changed : changes_ | std::views::reverse) {
    const auto its = std::ranges::find(record.incidents, changed.id, &Incident::id);
    if (its != record.incidents.end())
      its->told = changed.lasts() ? Incident::Told::nothing : Incident::Told::beginning;
  }
  record.history = blocks_.history();
  record.clients.reserve(census_.size());
  for (const Client& client : census_.clients()) {
    if (!answers_for(client)) continue;
    record.clients.push_back(client);
    if (client.is_pool) record.sites.push_back(census_.sites().at(client.tag));
  }
  return record;
}

void Overview::check() const {
  census_.check();
  incidents_.check();
  blocks_.check();
  assert(sighted_.size() == news_.sightings.size() && news_bytes_ <= room_in_news());
}

}  // namespace tessera::overview
