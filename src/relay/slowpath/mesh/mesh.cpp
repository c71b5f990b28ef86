#include "slowpath/mesh/mesh.h"

#include "slowpath/mesh/peer_session.h"

namespace tessera::slowpath {
namespace {

constexpr Duration kHeardFor = 2s;
constexpr Duration kAboutPeriod = 10s;
// Relays have fast ports. The first reply corrects this if the path between them is slower.
constexpr double kAssumedRate = transfer::mbit_to_bytes_per_s(1000);
// Transactions come in bursts, which must not fill the port's queue before a block.
constexpr double kGossipPart = 0.5;
constexpr Duration kPassLife = 10s;
constexpr std::chrono::hours kMostClockLag = 2h;

// The rate learnt on a path that the peer has left would hold back its new one for seconds. A peer
// that only tries all its paths does not use one twice running.
void follow_path(Peer& peer, uint8_t tag) {
  if (std::exchange(peer.last_tag, tag) == tag && std::exchange(peer.steady_tag, tag) != tag)
    peer.source->link->start_over(kAssumedRate);
}

}  // namespace

bool Peer::falters(Instant now) const { return now > echoed + kHeardFor / 2; }

void Peer::try_port_of(const wire::Path& from) {
  const auto listed = std::ranges::find_if(paths, [&](const wire::Path& path) {
    return path.local == from.local && host_of(path.remote) == host_of(from.remote);
  });
  if (listed == paths.end() || std::ranges::count(paths, from.remote, &wire::Path::remote) > 0)
    return;
  const wire::Path path{from.remote, listed->local, listed->source};
  if (std::exchange(translated, path)) paths.pop_back();
  paths.push_back(path);
}

Mesh::Mesh(Context& context, const Inventory& inventory, transfer::Tracker& tracker)
    : context_(context), inventory_(inventory), tracker_(tracker), stamps_(context.random()) {
  reload();
}

void Mesh::reload() {
  const wire::Roster& roster = context_.roster();
  const wire::SecretKey& key = context_.signing_key();
  std::vector<wire::MeshSource> locals = context_.identity.mesh_sources;
  if (locals.empty()) {
    for (const wire::Endpoint& address : roster.find(context_.identity.id)->mesh_addresses)
      locals.push_back({address, static_cast<uint16_t>(locals.size())});
  }
  for (auto& [id, peer] : peers_) peer.source->usable &= roster.find(id) != nullptr;
  std::erase_if(peers_, [&](const auto& peer) { return roster.find(peer.first) == nullptr; });
  std::map<wire::RelayId, std::vector<transfer::SourcePtr>> sources;
  for (const wire::RosterRelay& relay : roster.relays) {
    if (relay.id == context_.identity.id) continue;
    Peer& peer = peers_[relay.id];
    peer.id = relay.id;
    peer.about_due = kLongAgo;
    peer.paths = wire::mesh_paths(locals, relay.mesh_addresses);
    if (const auto translated = std::exchange(peer.translated, {})) peer.try_port_of(*translated);
    peer.race = {};
    if (!peer.source) {
      peer.source = std::make_shared<transfer::Source>(transfer::Source{
          .channel = {.outbox = &meter_, .counter = static_cast<uint32_t>(context_.random())},
          .link = std::make_shared<transfer::Line>(kAssumedRate)});
    }
    wire::Channel& channel = peer.channel();
    if (!peer.paths.empty() && std::ranges::find(peer.paths, channel.path) == peer.paths.end()) {
      channel.path = peer.paths.front();
    }
    channel.session = session_to(relay, key);
    peer.session_heard = 0;
    sources[relay.id] = {peer.source};
  }
  tracker_.set_relays(sources);
}

uint64_t Mesh::heard_since(Instant sent) const {
  uint64_t mask = uint64_t{1} << context_.identity.id;
  for (const auto& [id, peer] : peers_) mask |= uint64_t{peer.heard() && peer.echoed >= sent} << id;
  return mask;
}

// A peer that is gone is still heard for a while. With one that has come since, it would make up a
// half that never was. So those who end an isolation count once half have answered again.
void Mesh::update_heard(Instant now) {
  const auto is_half = [&](uint64_t mask) {
    return 2 * static_cast<size_t>(std::popcount(mask)) > peers_.size();
  };
  const uint64_t heard = heard_since(kLongAgo);
  rejoined_ = is_half(heard) && !is_half(heard_mask_) ? std::min(rejoined_, now) : kNever;
  const bool in_doubt = rejoined_ != kNever && !is_half(heard_since(rejoined_));
  heard_mask_ = in_doubt ? heard_mask_ & heard : heard;

  uint64_t by_paths = heard_mask_;
  size_t hiding = 0;
  for (const auto& [id, peer] : peers_) {
    if (!peer.trickle.is_path(now)) by_paths &= ~(uint64_t{1} << id);
    hiding += peer.trickle.may_hide_a_block(now);
  }
  announced_mask_ =
      hiding > 1 && is_half(heard_mask_) && !is_half(by_paths) ? by_paths : heard_mask_;
}

void Mesh::beat(Peer& peer, Instant now) {
  const auto held = std::clamp<Duration>(now - peer.stamp_arrived, 0s, 1h);
  wire::Heartbeat heartbeat{.echo = peer.stamp,
                            .held_us = static_cast<uint32_t>(held / 1us),
                            .edition = peer.edition,
                            .holdings = inventory_.holdings()};
  // The echo tells which path works.
  peer.on_likely_paths(now, [&](size_t path) {
    heartbeat.stamp = stamps_.make(now, static_cast<uint8_t>(path));
    peer.channel().send(heartbeat);
  });
  peer.beat_sent = now;
  if (peer.heard()) meter_.tally(peer.id, peer.channel(), peer.paths.size() > 1);
}

std::vector<Hearsay> Mesh::faint_holders(Instant now) const {
  std::vector<Hearsay> all;
  for (const auto& [id, peer] : peers_) {
    const Trickle& trickle = peer.trickle;
    const auto says_the_same = [&](const Hearsay& other) {
      return other.holdings.tip.header == trickle.holdings().tip.header &&
             other.holdings.work == trickle.holdings().work;
    };
    if (now - kHearsayDelay < peer.ahead_since || now >= trickle.last_word() + kHearsayLife ||
        !trickle.is_faint(now) || trickle.resyncs(now) || std::ranges::any_of(all, says_the_same))
      continue;
    const Duration age = std::min<Duration>(now - trickle.seen_without(), 1h);
    all.push_back({stamps_.make(now), id, static_cast<uint32_t>(age / 1ms), trickle.holdings()});
  }
  return all;
}

// This relay's port may overflow too, and then passes only the first few of each round.
void Mesh::tell(std::span<const Hearsay> all) {
  std::vector<std::pair<Peer*, const Hearsay*>> lacking;
  for (Peer& peer : peers_ | std::views::values) {
    for (const Hearsay& hearsay : all) {
      if (!peer.paths.empty() && peer.trickle.holdings().work < hearsay.holdings.work)
        lacking.emplace_back(&peer, &hearsay);
    }
  }
  hearsay_rounds_ += all.empty() ? 0 : 1;
  for (size_t i = 0; i < lacking.size(); ++i) {
    const auto [peer, hearsay] = lacking[(hearsay_rounds_ + i) % lacking.size()];
    peer->channel().send(*hearsay);
  }
}

Instant Mesh::choose_path(Peer& peer, bool beats, Instant now) {
  wire::Channel& channel = peer.channel();
  if (const std::optional<wire::Path> winner = peer.race.take_winner(now)) {
    channel.path = *winner;
    peer.path_won = now;
    context_.count("mesh_path_changes");
    beat(peer, now);
  }
  if (beats && peer.heard() && peer.paths.size() > 1 && meter_.has_sent_data(peer.id) &&
      peer.race.start(channel, peer.paths, stamps_, now)) {
    meter_.forget_data(peer.id);
  }
  return peer.race.due(now);
}

// This relay's own path may be as full as the one that the peer wants to leave, and the way back of
// the probe's may be dead.
void Mesh::on_path_probe(Peer& peer, const wire::PathProbe& probe, const wire::Path& from) {
  wire::Channel& channel = peer.channel();
  const wire::Path in_use = channel.path;
  const auto likeness = [&](const wire::Path& path) {
    return std::tuple(path.remote == from.remote, path.local == from.local, path == in_use);
  };
  const wire::Path back = std::ranges::max(peer.paths, {}, likeness);
  channel.send(wire::PathEcho{probe.stamp});
  if (back == in_use) return;
  channel.path = back;
  channel.send(wire::PathEcho{probe.stamp});
  channel.path = in_use;
}

void Mesh::on_tally_answer(Peer& peer, const wire::TallyAnswer& answer, Instant arrived) {
  if (const auto loss = meter_.on_answer(peer.id, answer, peers_heard(), arrived))
    peer.race.on_loss(loss->path, loss->share, loss->of_bytes, arrived);
}

double Mesh::overdue_share(Instant now) const {
  double heard = 0;
  double overdue = 0;
  for (const auto& [id, peer] : peers_) {
    heard += peer.heard() ? 1 : 0;
    overdue += peer.heard() && now > peer.stamp_arrived + kBeatPeriod * 3 / 2 ? 1 : 0;
  }
  return overdue > 1 ? overdue / heard : 0;
}

void Mesh::answer_in(Peer& peer, uint64_t session) const {
  if (std::exchange(peer.session_heard, session) == session) return;
  peer.channel().session =
      answering_session(*context_.roster().find(peer.id), context_.identity.keys, session)
          .value_or(peer.channel().session);
}

void Mesh::on_heartbeat(Peer& peer, const wire::Heartbeat& heartbeat,
                        const wire::Envelope& envelope, const wire::Path& from, Instant arrived) {
  const std::optional<Instant> echoed = stamps_.made_within(heartbeat.echo, kHeardFor, arrived);
  // When a delay ends, the heartbeats that it held come among the new ones for as long again.
  const bool overtaken = wire::Stamps::precedes(heartbeat.stamp, peer.stamp);
  if (!overtaken && heartbeat.stamp != peer.stamp) {
    peer.trickle.on_heartbeat(heartbeat.holdings, echoed.has_value(), arrived);
    if (echoed) follow_path(peer, static_cast<uint8_t>(heartbeat.stamp));
  }
  if (echoed || (!overtaken && (!peer.heard() || arrived - peer.stamp_arrived > kBeatPeriod))) {
    peer.stamp = heartbeat.stamp;
    peer.stamp_arrived = arrived;
    peer.has_pass = envelope.pass != 0;
    answer_in(peer, envelope.id);
    if (peer.falters(arrived)) peer.try_port_of(from);
  }
  if (!echoed) {
    peer.about_due = kLongAgo;
    // It has restarted or has not heard us. Answering at once saves a period.
    if (arrived - peer.beat_sent > kBeatPeriod / 4) beat(peer, arrived);
    return;
  }
  transfer::Source& source = *peer.source;
  const Duration sample = std::max<Duration>(arrived - *echoed - heartbeat.held_us * 1us, 50us);
  const bool was_heard = std::exchange(source.usable, true);
  source.path.on_answer(sample);
  meter_.on_echo(peer.id, *echoed, heartbeat.held_us * 1us,
                 heartbeat.holdings.work < inventory_.tip().work, peers_heard(), arrived);
  source.channel.pass = wire::Stamps::shorten(heartbeat.stamp);
  peer.echoed = std::max(peer.echoed, *echoed);
  if (const size_t path = stamps_.tag_of(heartbeat.echo);
      path < peer.paths.size() && *echoed > peer.path_won) {
    source.channel.path = peer.paths[path];
  }
  if (!was_heard) {
    beat(peer, arrived);
    tracker_.poke();
  }
  if (heartbeat.edition != edition_ && !announcement_.empty()) {
    source.channel.send(wire::Notice{.announcement = announcement_});
  }
  if (context_.identity.about && (!was_heard || arrived >= peer.about_due)) {
    source.channel.send(*context_.identity.about);
    peer.about_due = arrived + kAboutPeriod;
  }
  if (peer.holdings.inventory != heartbeat.holdings.inventory) peer.fetched = arrived;
  peer.holdings = heartbeat.holdings;
  tracker_.on_holdings(peer.id, heartbeat.holdings, {}, arrived);
}

// A pass would not do against replays: a teller that is seldom heard has only an old one.
void Mesh::on_hearsay(Peer& peer, const Hearsay& hearsay, Instant arrived) {
  if (!transfer::is_relay(hearsay.holder)) return;
  auto& [last, came] = peer.hearsay.try_emplace(hearsay.holder, Hearsay{}, kLongAgo).first->second;
  if (hearsay.stamp == last.stamp || wire::Stamps::precedes(hearsay.stamp, last.stamp)) return;
  last = hearsay;
  came = arrived;
}

// A peer has no pass from its start until it has taken one of this relay's stamps.
bool Mesh::is_old(const Peer& peer, wire::Pass pass, Instant now) const {
  if (pass == 0) return peer.heard() && peer.has_pass;
  return !stamps_.made_since(pass, now - kPassLife, now);
}

void Mesh::read_if_new(Peer& peer, const wire::Notice& notice, Instant arrived) {
  const auto announcement = wire::peek<wire::Announcement>(notice.announcement);
  if (!announcement || announcement->relay != peer.id || announcement->seq <= peer.clock.seq)
    return;
  // Beyond any header's time.
  const int64_t time_ms = std::clamp<int64_t>(announcement->time_ms, 0, int64_t{1} << 42);
  peer.clock = {announcement->seq, WallTime(time_ms * 1ms), arrived};
  peer.trickle.on_announcement(announcement->holdings, arrived);
}

WallTime Mesh::block_clock(Instant now) const {
  wire::List<WallTime, wire::kMaxRelays> clocks{context_.wall};
  for (const auto& [id, peer] : peers_) {
    if (!peer.heard()) continue;
    clocks.push_back(peer.clock.seq == 0 ? context_.wall : peer.clock.at(now));
  }
  std::ranges::sort(clocks);
  const WallTime median = clocks[clocks.size() / 2];
  return median < context_.wall + kMostClockLag ? std::max(median, context_.wall) : context_.wall;
}

void Mesh::on_notice(Peer& peer, const wire::Notice& notice) {
  const auto announcement = wire::peek<wire::Announcement>(notice.announcement);
  if (!announcement || announcement->relay != peer.id) return;
  peer.edition = announcement->edition;
  const auto kept = wire::peek<wire::Announcement>(peer.announcement);
  if (!kept || std::tie(announcement->holdings.work, announcement->seq) >
                   std::tie(kept->holdings.work, kept->seq)) {
    peer.announcement.assign(notice.announcement.begin(), notice.announcement.end());
  }
}

void Mesh::on_announced(ByteView signed_announcement, uint64_t edition) {
  announcement_.assign(signed_announcement.begin(), signed_announcement.end());
  if (std::exchange(edition_, edition) == edition) return;
  for (auto& [id, peer] : peers_) {
    if (!peer.paths.empty()) peer.channel().send(wire::Notice{.announcement = announcement_});
  }
}

Instant Mesh::advance(Instant now) {
  const uint64_t inventory = inventory_.holdings().inventory;
  // A change is told at once, but a run of them must not fill the link over which they come.
  if (std::exchange(told_inventory_, inventory) != inventory)
    beat_at_ = std::min(beat_at_, std::max(beats_.free_at(), now) - kBeatPeriod);
  const bool beats = now >= beat_at_;
  if (beats) {
    beat_at_ = now + kBeatPeriod;
    beats_.charge(1, now);
    meter_.on_beat(now);
    tell(faint_holders(now));
  }
  Instant next = beat_at_;
  gossip_.set_rate(context_.port.rate() * kGossipPart);
  for (auto& [id, peer] : peers_) {
    peer.source->usable = now < peer.echoed + kHeardFor;
    peer.ahead_since = peer.trickle.holdings().work > inventory_.holdings().work
                           ? std::min(peer.ahead_since, peer.trickle.seen_without())
                           : kNever;
    next = std::min(next, choose_path(peer, beats, now));
    if (beats) beat(peer, now);
    if (peer.heard())
      next = std::min(next,
                      peer.gossip.advance(peer.channel(), peer.source->path.rtt(), now, &gossip_));
  }
  update_heard(now);
  return next;
}

}  // namespace tessera::slowpath
