#include "client/neighbour_side.h"

#include "base/error.h"
#include "client/submit/likely_carriers.h"
#include "wire/dispatch.h"

namespace tessera::client {
namespace {

using neighbours::Neighbour;
using Kind = neighbours::Origin::Kind;

constexpr double kMostGbPerDay = 1e9;
// For a block, before carriers are tried too. That leaves them most of a deadline of 5 s.
constexpr Duration kChainsTime = 1500ms;
// A round trip across the world, in which another neighbour answers for a guide that has not.
constexpr Duration kNextGuide = 300ms;
// A round of attestations, the round by which a second answer is dated back, and its way.
constexpr Duration kChainLife = 3s;

// A chain through so few of the neighbours may be a far, late or lying one.
constexpr double kFewHeard = 0.1;

bool hides_further_addresses(const Options& options) {
  return options.pool_key || options.one_address;
}

std::vector<wire::Endpoint> own_locals(const Options& options) {
  if (!options.serve) return options.locals;
  if (options.pool_key)
    throw InputError("a pool does not serve, since that would list its address");
  if (options.relays_only) throw InputError("a client that keeps to the relays cannot serve");
  if (options.serve->local + 1U != options.locals.size() || !(options.serve->mbit > 0)) {
    throw InputError("the serving port must be the last local address, and its rate above 0");
  }
  if (!(options.serve->gb_per_day > 0 && options.serve->gb_per_day <= kMostGbPerDay))
    throw InputError("the serving budget must be above 0 and at most {} GB a day", kMostGbPerDay);
  return {options.locals.begin(), options.locals.end() - 1};
}

}  // namespace

bool finds_neighbours(const Options& options) {
  return !options.relays_only && (!options.pool_key || options.neighbours.empty());
}

class NeighbourSide::NeighbourTaker final : public Taker {
 public:
  explicit NeighbourTaker(std::shared_ptr<Neighbour> neighbour)
      : neighbour_(std::move(neighbour)) {}

  const Neighbour* neighbour() const { return neighbour_.get(); }
  std::optional<wire::RelayId> relay() const override { return std::nullopt; }
  std::optional<uint32_t> rank() const override { return rank_; }
  void set_rank(std::optional<uint32_t> rank) { rank_ = rank; }
  std::span<const transfer::SourcePtr> paths() const override { return {&neighbour_->source, 1}; }
  transfer::Source* best_path(Instant now) const override {
    return transfer::best_path(paths(), now);
  }
  // A stalled submission has all neighbours polled.
  void mend(Instant /*sent*/, Instant /*now*/) override {}
  Instant mended() const override { return neighbour_->renewed(); }

 private:
  std::shared_ptr<Neighbour> neighbour_;
  std::optional<uint32_t> rank_;
};

NeighbourSide::NeighbourSide(const Parts& parts, Instant now)
    : parts_(parts),
      locals_(own_locals(parts.context.options)),
      neighbours_(
          {parts.context.options.roster, locals_, hides_further_addresses(parts.context.options),
           parts.context.outbox, parts.context.entropy, parts.context.assembler,
           parts.context.downlink, parts.tree, parts.fetcher, parts.tracker, *this},
          parts.context.options.follow, finds_neighbours(parts.context.options)) {
  const Options& options = parts.context.options;
  if (options.serve) {
    wire::Endpoint port = options.locals[options.serve->local];
    port.port = options.serve->outside_port.value_or(port.port);
    neighbours_.serve(port, options.serve->mbit,
                      {static_cast<uint64_t>(options.serve->gb_per_day * 1e9),
                       {options.memory.served_day, options.memory.served_bytes},
                       Reader(ledger::sha256({options.randomness, bytes_of_text("budget")}).bytes)
                           .get<uint64_t>(),
                       options.serve->day_begins});
    // It answers for all of its stock that it has received it, and passes such offers on.
    neighbours::Server* server = neighbours_.server();
    parts.uploads.set_reserve(
        {std::bind_front(&neighbours::Stock::find, &server->stock),
         std::bind_front(&neighbours::ServingPort::admit_upload, &server->port),
         std::bind_front(&neighbours::Server::admit_carrying, server)});
  }
  if (options.neighbours.size() > neighbours::kMostNamed) {
    throw InputError("{} neighbours are named, and {} is the most", options.neighbours.size(),
                     neighbours::kMostNamed);
  }
  if (!options.neighbours.empty()) {
    neighbours_.settle_family(is_ipv4(options.neighbours.front()));
  } else if (const auto& stored = options.memory.neighbours; !stored.empty()) {
    const bool ipv4 = is_ipv4(stored.front().address);
    neighbours_.resume_family(ipv4, is_ipv4(stored.back().address) != ipv4);
  }
  neighbours::Neighbourhood& neighbourhood = neighbours_.neighbourhood();
  for (const wire::Endpoint& address : options.neighbours) {
    neighbourhood.add(address, {}, now);
    if (std::ranges::count(neighbourhood.members(), address, &Neighbour::address) == 0) {
      throw InputError("the neighbour {} is not of the family that the client is bound to",
                       wire::to_string(address));
    }
  }
  if (!finds_neighbours(options)) return;
  for (const Memory::Neighbour& each : options.memory.neighbours) {
    if (options.roster->find(each.listed_by) == nullptr) continue;
    neighbourhood.add(each.address, {each.near ? Kind::near : Kind::far, each.listed_by}, now);
  }
}

size_t NeighbourSide::index_of(wire::RelayId relay) const {
  return std::ranges::find(parts_.contacts, relay, &Contact::id) - parts_.contacts.begin();
}

bool NeighbourSide::may_arrive_by(const wire::Path& path) const {
  if (path.source == wire::kByStream) return true;
  // A socket that is bound to a wildcard also takes what is sent to the other addresses.
  const auto is_addressed = [&](const wire::Endpoint& local) {
    return !is_wildcard(local) && host_of(local) == path.source;
  };
  const auto has_heard_from_there = [&](const auto& member) {
    return member->address() == path.remote &&
           (member->line() == path.local || member->tried_line() == path.local);
  };
  return (neighbours_.local_for(path.remote) == path.local ||
          (!hides_further_addresses(parts_.context.options) &&
           std::ranges::any_of(neighbours_.neighbourhood().members(), has_heard_from_there))) &&
         !(is_wildcard(locals_[path.local]) && std::ranges::any_of(locals_, is_addressed));
}

bool NeighbourSide::at_serving_port(const wire::Path& path, ByteView datagram, Instant arrived) {
  neighbours::Server& server = *neighbours_.server();
  if (wire::type_of(datagram) != wire::Type::challenge)
    return server.receive(path, datagram, arrived);
  const std::optional<wire::Sealed> sealed = wire::Sealed::split(datagram);
  for (const Contact& contact : parts_.contacts) {
    if (!sealed || !sealed->to_client() || !contact.authenticates(*sealed)) continue;
    return wire::dispatch(*sealed, [&](const wire::Challenge& challenge) {
      server.enlister.on_challenge(contact.id(), path.remote, challenge, arrived);
    });
  }
  return false;
}

bool NeighbourSide::on_greeting(const wire::Path& path, ByteView payload, Instant arrived) {
  const auto greeting = wire::parse<wire::Greeting>(payload);
  return greeting && neighbours_.neighbourhood().on_greeting(*greeting, path.local, arrived);
}

bool NeighbourSide::from_relay(wire::RelayId relay, const transfer::Source& source,
                               const wire::Sealed& sealed, Instant arrived) {
  return neighbours_.from_relay(relay, source.channel.path.remote, sealed, arrived);
}

// A server keeps half of its budget for those who ask it for attestations. A client whose relays
// answer polls and bring no blocks needs that half too, and would never ask.
void NeighbourSide::on_status(Neighbour& neighbour, const wire::RequestStatus& status,
                              Instant now) {
  const auto starves = [&](const transfer::Fetcher::Job& job) {
    const transfer::Download& download = *job.download;
    const ledger::Entry* entry = parts_.tree.find(download.hash());
    return entry != nullptr && parts_.progress.lacks(*entry) &&
           now >=
               std::max({download.started(), download.last_headway(), download.excused_until()}) +
                   transfer::kRetryLimit;
  };
  if (parts_.fetcher.on_status(status, now) && status.state == wire::RequestStatus::State::busy &&
      std::ranges::any_of(parts_.fetcher.jobs(), starves))
    neighbour.source->channel.send(wire::AskAttestation{});
}

bool NeighbourSide::from_neighbour(const wire::Sealed& sealed, Instant arrived) {
  Neighbour* neighbour = neighbours_.neighbourhood().sender_of(sealed);
  if (neighbour == nullptr) return false;
  const auto as_taker = [&](const std::function<void(const TakerPath&)>& act) {
    const auto taker = std::ranges::find(takers_, neighbour, &NeighbourTaker::neighbour);
    if (taker != takers_.end()) act({taker->get(), neighbour->source.get()});
  };
  return neighbours_.from_neighbour(*neighbour, sealed, arrived) ||
         parts_.lanes.receive(*neighbour->source, sealed, arrived) ||
         parts_.roster_watch.receive(neighbour->holder(), neighbour->source->channel, sealed) ||
         wire::dispatch(
             sealed,
             [&](const wire::RequestStatus& status) { on_status(*neighbour, status, arrived); },
             [&](const wire::Headers& headers) {
               parts_.tracker.on_headers(neighbour->holder(), headers, arrived);
             },
             [&](const wire::Votes& votes) {
               parts_.anchoring.on_votes(neighbour->holder(), votes, arrived);
             },
             [&](const wire::ChainAnchor& anchor) {
               parts_.anchoring.on_anchor(neighbour->holder(), anchor, arrived);
             },
             [&](const wire::Description& description) {
               parts_.tracker.on_description(neighbour->holder(), description, arrived);
             },
             [&](const wire::UploadRequest& request) {
               as_taker([&](const TakerPath& route) {
                 parts_.uploads.on_request(route, request, arrived);
               });
             },
             [&](const wire::OfferStatus& status) {
               as_taker([&](const TakerPath& route) {
                 parts_.submitter.on_status(route, status, arrived);
               });
             },
             [&](const wire::BranchTaken& taken) {
               as_taker([&](const TakerPath& route) {
                 parts_.submitter.on_branch_taken(route, taken, arrived);
               });
             },
             [&](const wire::SignedReceipt& message) {
               if (!neighbour->may_have_checked(arrived)) return;
               parts_.submitter.on_receipt(message.receipt, arrived);
               on_receipt(message.receipt, arrived);
             });
}

void NeighbourSide::on_announcement(const Contact& contact) {
  neighbours_.on_announcement(*contact.announcement(), contact.signed_announcement());
}

void NeighbourSide::on_receipt(ByteView signed_receipt, Instant arrived) {
  if (neighbours::Server* server = neighbours_.server()) {
    server->port.set_time(arrived);
    server->offers.on_receipt(signed_receipt, arrived);
  }
}

void NeighbourSide::on_block(const ledger::BlockPtr& block, const ledger::Entry& entry,
                             Instant now) {
  loser_sought_since_ = kNever;
  neighbours::Server* server = neighbours_.server();
  if (server == nullptr) return;
  server->on_block(block, entry, now);
  parts_.submitter.stop_carrying(entry.hash);
}

bool NeighbourSide::wants(const ledger::Entry& entry) const {
  const neighbours::Server* server = neighbours_.server();
  return server != nullptr && (server->stock.wants(entry) || server->backorders.wants(entry));
}

std::vector<neighbours::RelayPath> NeighbourSide::relay_paths(Instant /*now*/) const {
  std::vector<std::pair<std::pair<bool, Duration>, neighbours::RelayPath>> ranked;
  for (const Contact& contact : parts_.contacts) {
    for (const transfer::SourcePtr& source : contact.sources()) {
      if (!source->usable || source->path.seems_dead()) continue;
      ranked.push_back(
          {{!contact.serves(), source->path.expected_time()}, {contact.id(), source.get()}});
    }
  }
  std::ranges::stable_sort(ranked, {}, [](const auto& entry) { return entry.first; });
  std::vector<neighbours::RelayPath> paths(ranked.size());
  std::ranges::transform(ranked, paths.begin(), [](const auto& entry) { return entry.second; });
  return paths;
}

void NeighbourSide::ask_at_leisure(const neighbours::RelayPath& path, uint64_t nonce, Instant now) {
  Contact& contact = *std::ranges::find(parts_.contacts, path.relay, &Contact::id);
  if (contact.best_source(now) != path.source) return Host::ask_at_leisure(path, nonce, now);
  contact.send_upkeep(wire::AskNeighbours{nonce}, now);
}

std::optional<neighbours::Hop> NeighbourSide::hop_toward(const wire::CarriedHead& head,
                                                         const wire::Endpoint& sender,
                                                         Instant now) {
  return next_hops_.toward(head, sender, now);
}

std::vector<wire::Path> NeighbourSide::neighbour_paths(bool answering) const {
  std::vector<wire::Path> paths;
  for (const auto& member : neighbours_.neighbourhood().members()) {
    if (member->answers() == answering && (answering || !is_stand_in(member->address())))
      paths.push_back(member->source->channel.path);
  }
  return paths;
}

bool NeighbourSide::one_way() const {
  const auto is_carried = [](const Contact& contact) {
    return std::ranges::any_of(contact.sources(), [&](const transfer::SourcePtr& source) {
      return source->usable && contact.carrier_of(*source);
    });
  };
  return std::ranges::none_of(parts_.contacts, &Contact::serves_directly) &&
         std::ranges::any_of(parts_.contacts, is_carried);
}

bool NeighbourSide::hears_at_most(double share) const {
  const auto& members = neighbours_.neighbourhood().members();
  // This is asked at every turn, and the first few members nearly always settle it.
  double heard = 0;
  for (const auto& member : members) {
    heard += member->answers() && member->source->path.misses() == 0 ? 1 : 0;
    if (heard > share * static_cast<double>(members.size())) return false;
  }
  return heard <=
         share * static_cast<double>(std::ranges::count(members, false, &Neighbour::ended));
}

bool NeighbourSide::has_chain(Instant now) const {
  return std::ranges::any_of(neighbours_.neighbourhood().members(), [&](const auto& member) {
    return now < member->attested + kChainLife;
  });
}

Instant NeighbourSide::last_answered() const {
  Instant last = neighbours_.chain().attested();
  for (const Contact& contact : parts_.contacts) last = std::max(last, contact.last_answered());
  return last;
}

bool NeighbourSide::lacks_a_block_for_long(Instant now) const {
  return parts_.freshness.first_heard_of_more() <= now - kChainsTime;
}

// A way that brings attestations may still bring no block, or take none.
bool NeighbourSide::is_in_want(Instant now) const {
  const bool has_guide = neighbours_.chain().guide() != nullptr;
  return neighbours_.chain().fails(now - (has_guide ? kNextGuide : 0s)) ||
         lacks_a_block_for_long(now) || loser_sought_since_ <= now - kChainsTime ||
         parts_.submitter.stuck(now - kChainsTime);
}

bool NeighbourSide::way_fails(Instant now) const {
  return is_in_want(now) || parts_.submitter.stalled(now - kChainsTime);
}

// Word of a new tip has come, and no request gets to anyone who has it. That is how a one-way path
// first shows, up to a second and a half before lost polls and attestations would.
bool NeighbourSide::tip_is_out_of_reach(Instant now) const {
  const auto is_stuck = [&](const transfer::Fetcher::Job& job) {
    if (!job.urgent || job.offerer) return false;
    const transfer::Feeds& feeds = job.download->feeds();
    const auto is_busy = [&](const transfer::Feed& feed) { return feed.source->is_busy(now); };
    return (job.download->unanswered() || !feeds.has_one_in_reach()) &&
           std::ranges::none_of(feeds, is_busy);
  };
  const auto leads_up = [&](const auto& member) {
    return now < member->attested + kChainLife && !member->source->seems_cut();
  };
  return std::ranges::any_of(parts_.fetcher.jobs(), is_stuck) &&
         std::ranges::none_of(neighbours_.neighbourhood().members(), leads_up);
}

std::vector<wire::Path> NeighbourSide::carriers(Instant now) const {
  std::vector<wire::Path> carriers;
  const bool urgent = tip_is_out_of_reach(now);
  const bool relays_fail =
      urgent || now >= direct_until() || parts_.submitter.stuck(now - kChainsTime);
  if (!relays_fail) return carriers;
  // A relay's own push spares a hop, so the few pools always seek a one-way path. A server keeps
  // one that it has, since its neighbours' chains may lead through it. Any client keeps it while it
  // seeks a race's loser, which its guide may be holding back.
  const bool prefers =
      parts_.context.options.pool_key
          ? one_way() || parts_.freshness.direct_until() != kLongAgo
          : one_way() && (neighbours_.server() != nullptr || !parts_.submitter.idle() ||
                          !has_chain(now) || loser_sought_since_ != kNever);
  // A new client has not heard its neighbours yet.
  const bool hears_few = parts_.freshness.direct_until() != kLongAgo && hears_at_most(kFewHeard);
  if (!prefers && !urgent && !hears_few && !way_fails(now)) return carriers;
  for (const auto& member : neighbours_.neighbourhood().members()) {
    // A relay answers at the address that the carrier saw, which must be UDP's.
    if (!is_stand_in(member->address())) carriers.push_back(member->source->channel.path);
  }
  return carriers;
}

// A carrier may fail or lie, so a client that relies on one keeps its neighbours at work too.
Instant NeighbourSide::direct_until() const {
  return one_way() ? kLongAgo : parts_.freshness.direct_until();
}

// Until a tip is heard nothing is lacking.
bool NeighbourSide::is_done_with(const ledger::Entry& entry) const {
  return parts_.tracker.best_tip().parent != nullptr && !lacks(entry);
}

neighbours::RelaysTip NeighbourSide::relays_tip() const {
  std::optional<SignedTip> best;
  for (const Contact& contact : parts_.contacts) {
    if (!contact.serves() || !contact.announcement()) continue;
    const wire::Holdings& its = contact.announcement()->holdings;
    if (!best || its.work > best->work) best = {its.tip.header, its.work};
  }
  if (!best) best = last_passed_down_;
  if (!best) return {tip().work, &tip()};
  const ledger::Entry* entry = parts_.tree.find(best->header.hash());
  return {best->work, entry != nullptr ? entry : parts_.tree.find(best->header.parent)};
}

neighbours::Reach NeighbourSide::reach() const {
  neighbours::Reach reach;
  for (const Contact& contact : parts_.contacts) {
    if (const auto& said = contact.announcement(); said && contact.serves_directly()) {
      reach.hear_all &= said->hears_all();
    } else if (contact.listed()) {
      reach.all = false;
      reach.all_have &= contact.proof().answered() != kLongAgo;
    }
  }
  return reach;
}

bool NeighbourSide::mesh_is_whole(Instant now) const {
  return reach().hear_all && !neighbours_.chain().tells_of_a_split(now);
}

void NeighbourSide::on_forwarded(const wire::Announcement& announcement, Instant now) {
  const wire::Holdings& holdings = announcement.holdings;
  ledger::Work& forwarded = forwarded_work_[announcement.relay];
  if (holdings.work < std::max(forwarded, tip().work)) return;
  forwarded = holdings.work;
  last_passed_down_ = {holdings.tip.header, holdings.work};
  parts_.context.listener.on_announcement(announcement);
  parts_.freshness.on_forwarded(index_of(announcement.relay), announcement, now);
  parts_.review_at = kLongAgo;
}

void NeighbourSide::on_attested(const wire::Attestation& attestation, Instant asked, Instant now) {
  if (!parts_.context.options.follow) return;
  last_passed_down_ = {attestation.tip, attestation.work};
  parts_.freshness.on_attested(index_of(attestation.relay), attestation, asked, now);
  parts_.review_at = kLongAgo;
}

void NeighbourSide::carry(const transfer::PreparedBlockPtr& block, BranchPtr branch, Instant now) {
  parts_.submitter.carry(block, std::move(branch), now);
  parts_.review_at = kLongAgo;
}

void NeighbourSide::rank_takers(Instant now) {
  // A neighbour may ask for a block whose offer was only passed on.
  if (parts_.submitter.idle() && !neighbours_.passes_up(now)) {
    for (const auto& taker : std::exchange(takers_, {})) parts_.submitter.remove(*taker);
    return;
  }
  for (const auto& taker : takers_) taker->set_rank(std::nullopt);
  for (uint32_t rank = 0; const auto& neighbour : neighbours_.upstream(now)) {
    auto taker = std::ranges::find(takers_, neighbour.get(), &NeighbourTaker::neighbour);
    if (taker == takers_.end()) {
      taker = takers_.insert(taker, std::make_shared<NeighbourTaker>(neighbour));
      parts_.submitter.add(**taker);
    }
    (*taker)->set_rank(rank++);
  }
  if (parts_.context.options.pool_key)
    parts_.submitter.set_carriers(likely_carriers(neighbours_.neighbourhood()));
}

Instant NeighbourSide::advance(Instant now, WallTime wall) {
  const Instant next = neighbours_.advance(now, wall);
  const bool seeks =
      now >= direct_until() && (parts_.tracker.seeks_a_loser() || neighbours_.misses_sides(now));
  loser_sought_since_ = seeks ? std::min(loser_sought_since_, now) : kNever;
  const auto& members = neighbours_.neighbourhood().members();
  if (neighbours_.neighbourhood().changes() != changes_reported_) {
    changes_reported_ = neighbours_.neighbourhood().changes();
    std::vector<wire::Endpoint> known(members.size());
    std::ranges::transform(members, known.begin(), &Neighbour::address);
    parts_.context.listener.on_neighbours(known);
  }
  return next;
}

std::vector<NeighbourView> NeighbourSide::views() const {
  std::vector<NeighbourView> views;
  for (const auto& member : neighbours_.neighbourhood().members()) {
    views.push_back({.address = member->address(),
                     .answers = member->answers(),
                     .rtt = member->source->path.measured() ? member->source->path.rtt() : 0s,
                     .named = member->origin.kind == Kind::named,
                     .near = member->origin.kind == Kind::near,
                     .watched = member->interest() != neighbours::Interest::none,
                     .guide = member.get() == neighbours_.chain().guide(),
                     .lied = member->source->lied});
  }
  return views;
}

std::optional<ServingView> NeighbourSide::serving(Instant now) const {
  const neighbours::Server* server = neighbours_.server();
  if (server == nullptr) return std::nullopt;
  return ServingView{.listed_at = server->enlister.listed_at(now),
                     .watchers = server->watchers.size(),
                     .sent_bytes = server->port.sent_bytes(),
                     .carried_blocks = server->offers.carried(),
                     .dependents = server->dependents(now),
                     .sent_bytes_today = server->port.budget().spent(),
                     .budget_bytes = server->port.budget().limit(),
                     .turned_away_percent = server->port.budget().turned_away_percent()};
}

std::optional<uint32_t> NeighbourSide::hops(Instant now) const {
  const std::optional<uint32_t> hops =
      now < parts_.freshness.direct_until() ? 0 : neighbours_.chain().hops(now);
  return hops == 0 && one_way() ? 1 : hops;
}

void NeighbourSide::save(Memory& memory) const {
  const Memory& earlier = parts_.context.options.memory;
  const neighbours::Server* server = neighbours_.server();
  const auto [day, bytes] = server != nullptr
                                ? server->port.budget().to_save()
                                : neighbours::Spending{earlier.served_day, earlier.served_bytes};
  memory.served_day = day;
  memory.served_bytes = bytes;
  if (!finds_neighbours(parts_.context.options)) {
    memory.neighbours = earlier.neighbours;
    return;
  }
  const auto keep = [&](const wire::Endpoint& address, const neighbours::Origin& origin) {
    if (origin.kind != Kind::named &&
        std::ranges::count(memory.neighbours, address, &Memory::Neighbour::address) == 0)
      memory.neighbours.push_back({address, origin.kind == Kind::near, origin.relay});
  };
  // Those that did not answer last time are kept too: that may have been during an attack.
  for (const auto& member : neighbours_.neighbourhood().members()) {
    if (!member->source->lied) keep(member->address(), member->origin);
  }
  for (const auto& [address, origin] : neighbours_.neighbourhood().reserve()) keep(address, origin);
  // The first tells the next run which family a pool has shown.
  std::ranges::stable_partition(memory.neighbours, [&](const Memory::Neighbour& each) {
    return neighbours_.local_for(each.address).has_value();
  });
}

}  // namespace tessera::client
