#include "slowpath/intake/intake.h"

#include <fmt/format.h>

#include "store/misfit.h"

namespace tessera::slowpath {
namespace {

using fastpath::SenderKind;
using ledger::Entry;
using ledger::Hash;
using ledger::HeaderVerdict;
using State = wire::OfferStatus::State;
using Job = transfer::Fetcher::Job;

// Bodies being collected at once. They are counted in 64 KB, with a charge for each, so that small
// ones can be many.
size_t units_of(const wire::BlockInfo& info) {
  return ((info.body_bytes + info.sketch_bytes) >> 16) + 4;
}
constexpr size_t kOffererUnits = 128;
constexpr size_t kNodeUnits = 1024;
constexpr size_t kPoolUnits = 2048;
// An offerer has this long to bring a block, before its equals may push it out for being slow. A
// new description or header does not begin it again.
constexpr Duration kTrial = 500ms;
// After that, one from which nothing has come is asked for this many blocks at once.
constexpr size_t kMostOfSilent = 4;
// After its rest, an offerer of a bad body is refused for as long as a submitter waits for other
// verdicts. Then it may try again: it may have the true body, and be that block's only way.
constexpr Duration kBadBodyMemory = 2s;
constexpr size_t kMostOfferers = 1024;
// What repair data is sized for. Beyond the second, it would only add to the loss.
constexpr double kLeastLoss = 0.005;
constexpr double kMostLoss = 0.1;
// Of the port, for transactions that may spare the peers a round trip. A port that carries a tenth
// of what it believes then fills half of a 100 ms queue. At 10 Gbit/s it is 0.9 MB for each of 7.
constexpr Duration kMostTimeForRecent = 5ms;

// Nodes may have 256 MB cleared each second, which takes 5% of a core, and members four times that.
// The search for a place counts as 64 KB, a page of headers as four searches, and checking a body
// that is wrong as three clearings.
constexpr uint32_t kSearchBytes = 1 << 16;
constexpr uint32_t kPageTimes = 4;
constexpr uint32_t kBadBodyTimes = 3;
Duration cost_of(const Party& party, double bytes) {
  return from_seconds((bytes + kSearchBytes) / (party.is_node() ? 256e6 : 1024e6));
}

transfer::Claim claim_of(bool data_follows, const fastpath::Sender& sender, const Hash& hash) {
  return {data_follows ? transfer::push_token(sender.session, hash) : 0};
}

}  // namespace

// Blocks that came before this one count toward the branch's work from now on.
bool Intake::is_deferred_fork(const ledger::Header& header, const Hash& hash, const Party& party) {
  const bool known = deep_forks_.knows(hash);
  const bool deferred = deep_forks_.defers(header, hash, party, context_.block_clock);
  if (known || !deep_forks_.knows(hash)) return deferred;
  for (std::vector<Hash> parents{hash}; !parents.empty();) {
    const Hash parent = parents.back();
    parents.pop_back();
    for (const Quarantine::Item* child : quarantine_.children_of(parent)) {
      const transfer::PreparedBlock& block = *child->arrival.prepared;
      deep_forks_.defers(block.info().header, block.hash(), party, context_.block_clock);
      parents.push_back(block.hash());
    }
  }
  return deep_forks_.defers(header, hash, party, context_.block_clock);
}

std::optional<Intake::Answer> Intake::judge(const wire::BlockInfo& info, const Hash& hash,
                                            const Party& party, std::string_view sender) {
  const ledger::ChainParams& chain = context_.roster().chain;
  const State if_misfit = context_.has_validator ? State::deferred : State::rejected;
  if (const HeaderVerdict work = ledger::check_work(info.header, hash, chain);
      work != HeaderVerdict::ok) {
    context_.count("offers_without_work");
    return Answer{work == HeaderVerdict::no_work ? State::rejected : if_misfit,
                  std::string(to_string(work))};
  }
  const Entry* validated = inventory_.find_validated(hash);
  if (validated != nullptr && !inventory_.damaged(*validated)) return Answer{State::received};
  if (quarantine_.verdict_on(info.header.parent) != nullptr) {
    quarantine_.condemn(hash, fmt::format("its parent {} is invalid", info.header.parent.hex()),
                        sender);
  }
  if (const std::string* reason = quarantine_.verdict_on(hash))
    return Answer{State::rejected, *reason};
  if (const std::string* reason = quarantine_.verdict_on_body(info)) {
    return Answer{State::rejected, *reason};
  }
  if (const Quarantine::Item* item = quarantine_.find(hash)) {
    if (!item->waits_because.empty()) is_deferred_fork(info.header, hash, party);
    return Answer{item->waits_because.empty() ? State::received : State::deferred,
                  item->waits_because};
  }
  if (const Entry* entry = inventory_.tree().find(hash);
      entry != nullptr && quarantine_.is_shelved(*entry) && !quarantine_.has_room_for(*entry)) {
    return Answer{State::deferred, std::string(wire::kSideBranchReason)};
  }
  if (!transfer::plausible(info, chain)) {
    return Answer{
        info.body_bytes > chain.max_block_bytes ? if_misfit : State::rejected,
        fmt::format("a block of {} bytes is outside the chain's limit of {} (max_block_bytes)",
                    info.body_bytes, chain.max_block_bytes)};
  }
  if (validated == nullptr && is_deferred_fork(info.header, hash, party)) {
    return Answer{State::deferred, std::string(wire::kDeepForkReason)};
  }
  if (const Entry* parent = inventory_.tree().find(info.header.parent);
      parent != nullptr && !inventory_.can_build_on(*parent)) {
    return Answer{State::deferred, "it forks below the oldest block that this relay keeps"};
  }
  const HeaderVerdict verdict = inventory_.tree().check(info.header, context_.block_clock);
  if (verdict == HeaderVerdict::too_early || verdict == HeaderVerdict::parent_unknown) {
    const auto is_parent_with_its_target = [&](const Job& job) {
      return job.download->hash() == info.header.parent &&
             job.download->info().header.bits == info.header.bits;
    };
    if (ledger::comparable_work(info.header, inventory_.tip().header) ||
        std::ranges::any_of(fetcher_.jobs(), is_parent_with_its_target))
      return std::nullopt;
    return Answer{State::deferred, std::string(to_string(verdict))};
  }
  if (verdict == HeaderVerdict::ok || verdict == HeaderVerdict::known) return std::nullopt;
  if (!context_.has_validator) return Answer{State::rejected, std::string(to_string(verdict))};
  if (inventory_.find_validated(info.header.parent) != nullptr && quarantine_.has_room_for_misfit())
    return std::nullopt;
  return Answer{State::deferred, store::misfit_because(verdict)};
}

std::string Intake::name_of(const fastpath::Sender& sender, const wire::Channel& channel) const {
  if (sender.kind == SenderKind::peer) return fmt::format("relay {}", sender.member);
  const wire::RosterPool* pool = context_.pool(sender.member);
  const std::string address = to_string(channel.path.remote);
  return pool != nullptr ? fmt::format("pool {:?} at {}", pool->name, address)
                         : "a node at " + address;
}

// The first that offered or announced it. Its bytes may have come from several.
std::string Intake::peer_that_sent(const wire::BlockInfo& info, const Hash& hash) const {
  if (const auto id = cut_through_.passer_of(hash)) return fmt::format("relay {}", *id);
  for (const auto& [block, id] : peer_offers_) {
    if (block == hash) return fmt::format("relay {}", id);
  }
  for (const auto& [id, peer] : mesh_.peers()) {
    if (peer.holdings.tip.header == info.header) return fmt::format("relay {}", id);
  }
  return "its peers";
}

Intake::Offerer& Intake::offerer_for(const fastpath::Sender& sender, const wire::Channel& channel,
                                     Instant now) {
  const OffererKey key{sender.session.credential.id,
                       wire::siphash({}, bytes_of(channel.path.remote))};
  if (offerers_.size() >= kMostOfferers && !offerers_.contains(key)) {
    const auto least = std::ranges::min_element(offerers_, {}, [](const auto& entry) {
      const Offerer& offerer = entry.second;
      return std::tuple(offerer.source.use_count() > 1, !offerer.party.is_node(),
                        offerer.last_offer);
    });
    fetcher_.cancel_if([&](const Job& job) { return job.offerer == least->second.source; });
    offerers_.erase(least);
  }
  Offerer& offerer = offerers_[key];
  if (!offerer.source) {
    offerer.name = name_of(sender, channel);
    offerer.source = std::make_shared<transfer::Source>(transfer::Source{
        channel, std::make_shared<transfer::Line>(0, transfer::Line::kRelaysRequests)});
  }
  offerer.source->channel.session = channel.session;
  // It answers to the address that asks, and may have lost its way to the one that it used first.
  if (sender.proven) {
    offerer.source->channel.path = channel.path;
    offerer.proven_until = sender.proven_until;
  }
  // Requests are larger than offers, so they go only to an address whose pass still holds.
  offerer.source->usable = now < offerer.proven_until;
  offerer.party = Party::of(sender, channel.path.remote);
  offerer.last_offer = now;
  return offerer;
}

Intake::Offerer* Intake::find_offerer(const transfer::SourcePtr& source) {
  if (!source) return nullptr;
  const auto found = offerers_.find({source->channel.session.credential.id,
                                     wire::siphash({}, bytes_of(source->channel.path.remote))});
  return found != offerers_.end() ? &found->second : nullptr;
}

bool Intake::is_from_member(const Job& job) {
  const Offerer* offerer = find_offerer(job.offerer);
  return offerer != nullptr ? !offerer->party.is_node() : !job.offerer || cut_through_.owns(job);
}

bool Intake::under_way(const transfer::SourcePtr& offerer, const wire::BlockInfo& info) const {
  return std::ranges::any_of(fetcher_.jobs(), [&](const Job& job) {
    return job.offerer == offerer && job.download->info() == info;
  });
}

bool Intake::has_heard_of(const Hash& block) const {
  const auto fetches = [&](const Job& job) { return job.download->hash() == block; };
  return inventory_.tree().find(block) != nullptr || quarantine_.find(block) != nullptr ||
         cut_through_.knows(block) || std::ranges::any_of(fetcher_.jobs(), fetches);
}

bool Intake::is_stray(const wire::BlockInfo& info) const {
  const ledger::HeaderTree& tree = inventory_.tree();
  const Entry* parent = tree.find(info.header.parent);
  return parent == nullptr || !tree.allows_bits(parent, info.header.bits);
}

// Strangers have any number of headers of other chains.
Ration::Asker Intake::asker(const Party& party, const wire::BlockInfo& info,
                            const Hash& hash) const {
  return {party, hash, !party.is_node() || !is_stray(info)};
}

Place Intake::place_of(const Offerer& offerer, const wire::BlockInfo& info,
                       const Hash& hash) const {
  return {offerer.party, hash, units_of(info), is_stray(info), offerer.source->usable};
}

bool Intake::find_place(Offerer& offerer, const wire::BlockInfo& info, const Hash& hash,
                        Instant now) {
  std::vector<Place> places;
  std::vector<const transfer::Download*> downloads;
  const auto is_own = [&](const Job& job) { return job.offerer == offerer.source; };
  size_t own_units = 0;
  size_t own_count = 0;
  bool silent = now > offerer.trial_ends;
  for (const Job& job : fetcher_.jobs()) {
    const Offerer* other = find_offerer(job.offerer);
    if (other == nullptr || other->party.kind != offerer.party.kind) continue;
    const transfer::Download& download = *job.download;
    if (is_own(job) && download.hash() == hash) continue;  // The new description replaces it.
    Place& place = places.emplace_back(place_of(*other, download.info(), download.hash()));
    place.on_trial = now <= other->trial_ends;
    place.speed =
        download.bytes_received() / to_seconds(std::max<Duration>(now - download.started(), 1ms));
    downloads.push_back(&download);
    if (!is_own(job)) continue;
    own_units += place.units;
    ++own_count;
    silent &= download.bytes_received() == 0;
  }
  if (own_units >= kOffererUnits || (silent && own_count >= kMostOfSilent)) {
    const size_t before = fetcher_.jobs().size();
    fetcher_.cancel_if([&](const Job& job) {
      return is_own(job) && now > job.download->last_progress() + 2 * kTrial;
    });
    return fetcher_.jobs().size() < before && find_place(offerer, info, hash, now);
  }
  const auto gone = make_way(places, place_of(offerer, info, hash),
                             offerer.party.is_node() ? kNodeUnits : kPoolUnits);
  if (!gone) return false;
  for (const size_t index : *gone)
    fetcher_.cancel_if([&](const Job& job) { return job.download.get() == downloads[index]; });
  return true;
}

bool Intake::may_start(Offerer& offerer, const wire::BlockInfo& info, const Hash& hash,
                       Instant now) {
  const Ration::Asker who = asker(offerer.party, info, hash);
  if ((offerer.party.is_node() && now < offerer.rest_until) || !work_.allows(who, now))
    return false;
  const bool busy = std::ranges::count(fetcher_.jobs(), offerer.source, &Job::offerer) > 0;
  const bool placed = find_place(offerer, info, hash, now);
  if (placed && !busy) offerer.trial_ends = now + kTrial;
  work_.spend(who, cost_of(offerer.party, placed ? info.body_bytes + info.sketch_bytes : 0), now);
  return placed;
}

Intake::Answer Intake::collect(const fastpath::Sender& sender, const wire::Channel& channel,
                               const wire::Offer& offer, const Hash& hash, Instant now) {
  Offerer& offerer = offerer_for(sender, channel, now);
  offerer.nonce = offer.nonce;
  // Otherwise a far submitter would be asked for everything twice.
  if (transfer::PathEstimator& path = offerer.source->path; !path.measured()) {
    path = transfer::PathEstimator(std::clamp<Duration>(offer.rtt_ms * 1ms, path.rtt(), 1s));
  }
  if (offerer.fault != ledger::BodyFault::none && offerer.bad_info == offer.info &&
      now < offerer.rest_until + kBadBodyMemory) {
    return {State::rejected, std::string(to_string(offerer.fault))};
  }
  if (sender.proven) fetcher_.follow_offerer(offer.info, offerer.source, now);
  if (!under_way(offerer.source, offer.info) && !may_start(offerer, offer.info, hash, now)) {
    context_.count("offers_put_off");
    // Told that it is being fetched, a submitter would try each of its paths for each such block.
    const Entry* parent = inventory_.tree().find(offer.info.header.parent);
    if (parent != nullptr && !inventory_.validated(*parent) &&
        quarantine_.find(parent->hash) == nullptr)
      return {State::deferred, "its parent block is missing"};
    return {State::fetching};
  }
  fetcher_.fetch_from_offerer(offer.info, hash, offerer.source,
                              claim_of(offer.data_follows, sender, hash), now);
  if (sender.kind == SenderKind::pool && offer.data_follows && !is_stray(offer.info))
    cut_through_.on_pool_offer(sender.session, offer.info);
  return {State::fetching};
}

void Intake::on_client_offer(const fastpath::Sender& sender, wire::Channel& channel,
                             const wire::Offer& offer, Instant now) {
  const Hash hash = offer.info.header.hash();
  const bool pool = sender.kind == SenderKind::pool;
  const std::string name = name_of(sender, channel);
  const Party party = Party::of(sender, channel.path.remote);
  std::optional<Answer> answer = judge(offer.info, hash, party, name);
  if (answer && answer->state == State::rejected) {
    context_.host.on_refused({hash, name, answer->reason, !pool});
    if (sender.proven) receipts_.reject(channel, party, offer, answer->reason, now);
  }
  if (!answer) answer = collect(sender, channel, offer, hash, now);
  if (!sender.proven) return;
  send_status(channel, offer.nonce, hash, answer->state, answer->reason);
  if (answer->state != State::rejected) receipts_.ask(channel, party, hash, offer.nonce, now);
}

void Intake::on_branch(const fastpath::Sender& sender, wire::Channel& channel,
                       const wire::BranchPage& page, Instant now) {
  const Ration::Asker who{Party::of(sender, channel.path.remote)};
  if (!work_.allows(who, now)) return context_.count("offers_put_off");
  work_.spend(who, kPageTimes * cost_of(who.party, 0), now);
  wire::BranchTaken taken{page.branch, page.start};
  for (const ledger::Header& header : page.headers) {
    const Hash hash = header.hash();
    is_deferred_fork(header, hash, who.party);
    if (!deep_forks_.knows(hash)) break;
    ++taken.count;
  }
  channel.send(taken);
}

void Intake::stop_forwarding(const Hash& block, const Peer& peer) {
  for (const Forward& forward : forwards_) {
    if (forward.peer == peer.id && forward.block == block) to_peers_.cancel(forward.job);
  }
}

// A peer makes no offer of a block to one that has offered it first, so only this ends that push.
void Intake::on_holdings(const Peer& peer) {
  if (to_peers_.idle()) return;
  stop_forwarding(peer.holdings.tip.header.hash(), peer);
  for (const Hash& side : peer.holdings.sides) stop_forwarding(side, peer);
}

void Intake::on_peer_offer(const fastpath::Sender& sender, Peer& peer, const wire::PeerOffer& offer,
                           Instant now) {
  const Hash hash = offer.info.header.hash();
  peer_offers_.push_back({hash, peer.id});
  stop_forwarding(hash, peer);
  size_t units = 0;
  for (const Job& job : fetcher_.jobs()) units += job.offerer ? 0 : units_of(job.download->info());
  const Party party = Party::of(sender, {});
  if (judge(offer.info, hash, party, name_of(sender, peer.channel())) || units > kPoolUnits) return;
  if (!under_way(nullptr, offer.info)) {
    if (!work_.allows({party, hash}, now)) return context_.count("offers_put_off");
    work_.spend({party, hash}, cost_of(party, offer.info.body_bytes), now);
  }
  fetcher_.fetch_from_relay(offer.info, hash, peer.source,
                            claim_of(offer.data_follows, sender, hash), true, now);
}

void Intake::on_passed_offer(const fastpath::Sender& sender, Peer& peer,
                             const wire::PassedOffer& offer, Instant now) {
  const Hash hash = offer.info.header.hash();
  const Party party = Party::of(sender, {});
  if (cut_through_.knows(hash) || !work_.allows({party, hash}, now) ||
      judge(offer.info, hash, party, name_of(sender, peer.channel())))
    return;
  work_.spend({party, hash}, cost_of(party, offer.info.body_bytes), now);
  cut_through_.on_passed_offer(offer, peer.id, now);
}

// What this relay lacked itself, and if the port has time, what it has only just been sent.
transfer::RangeSet Intake::likely_lacking(const Arrival& arrival, Instant now) const {
  transfer::RangeSet ranges = recent_.in(*arrival.prepared->block(), now);
  if (context_.port.time_for(ranges.bytes() * mesh_.peers().size()) > kMostTimeForRecent)
    return arrival.novel;
  for (const wire::Range& range : arrival.novel.ranges()) ranges.add(range);
  return ranges;
}

// The relay that a block enters by sends each peer what that is likely to lack. The others only say
// that they have it, so that a dead link costs one hop. Each does so once, so nothing loops.
void Intake::forward(const Arrival& arrival, bool with_data, Instant now) {
  const transfer::PreparedBlock& prepared = *arrival.prepared;
  // An empty plan still has the split, which a peer may get from nobody else in time.
  const auto plan = std::make_shared<transfer::SendPlan>(arrival.prepared);
  if (with_data) {
    const double loss = std::clamp(context_.port.loss(), kLeastLoss, kMostLoss);
    if (const uint32_t sketch_bytes = prepared.info().sketch_bytes) {
      plan->add_protected(wire::Part::sketch, {{0, sketch_bytes}}, loss);
    }
    plan->add_protected(wire::Part::body, likely_lacking(arrival, now).ranges(), loss);
  }
  std::vector<Peer*> peers;
  for (auto& [id, peer] : mesh_.peers()) {
    if (peer.heard()) peers.push_back(&peer);
  }
  std::ranges::stable_sort(peers, std::greater(),
                           [](const Peer* peer) { return peer->source->path.rtt(); });
  for (Peer* peer : peers) {  // the farthest first
    const bool has_it =
        std::ranges::find(peer_offers_, std::pair(prepared.hash(), peer->id)) != peer_offers_.end();
    if (has_it || peer->holdings.tip.header == prepared.info().header) continue;
    const wire::PeerOffer offer{.info = prepared.info(), .data_follows = with_data};
    const uint64_t job = to_peers_.push(
        {peer->channel(), plan, transfer::push_token(peer->channel().session, prepared.hash()),
         [offer](wire::Channel& channel) { channel.send_twice(offer); }});
    if (forwards_.full()) to_peers_.cancel(forwards_.front().job);
    forwards_.push_back({prepared.hash(), peer->id, job});
  }
}

void Intake::on_download_ended(const Job& job, Instant now) {
  const transfer::Download& download = *job.download;
  Offerer* offerer = find_offerer(job.offerer);
  const SenderKind kind = offerer != nullptr ? offerer->party.kind : SenderKind::peer;
  const std::string sender =
      offerer != nullptr ? offerer->name : peer_that_sent(download.info(), download.hash());
  if (!download.block()) {
    if (cut_through_.owns(job)) return;  // The relay that passed it names the pool.
    context_.count("bad_bodies");
    context_.host.on_refused(
        {download.hash(), sender, to_string(download.fault()), kind == SenderKind::node});
    if (offerer == nullptr) return;
    offerer->bad_info = download.info();
    offerer->fault = download.fault();
    offerer->rest_until = now + 1s;
    work_.spend(asker(offerer->party, download.info(), download.hash()),
                kBadBodyTimes * cost_of(offerer->party, download.info().body_bytes), now);
    if (job.offerer->usable) {
      send_status(job.offerer->channel, offerer->nonce, download.hash(), State::rejected,
                  to_string(download.fault()));
    }
    return;
  }
  const Hash& hash = download.hash();
  if (offerer != nullptr) offerer->trial_ends = now + kTrial;
  context_.host.on_given(hash, download.last_progress());
  quarantine_.expect(download.block());
  const transfer::Split split = splits_.of(*download.block(), download.novel(),
                                           offerer != nullptr ? offerer->party.ticket : 0);
  const Arrival arrival{std::make_shared<transfer::PreparedBlock>(download.block(), split),
                        download.novel()};
  quarantine_.add(arrival, {kind, sender, now - download.started(), job.describers.any()}, now);
  const Quarantine::Item* item = quarantine_.find(hash);
  if (item == nullptr || quarantine_.verdict_on(hash) != nullptr) return;
  if (offerer != nullptr && item->entry == nullptr)
    is_deferred_fork(download.info().header, hash, offerer->party);
  receipts_.tell(hash, item->waits_because.empty() ? State::received : State::deferred,
                 item->waits_because);
  if (!job.urgent) return;
  if (inventory_.tree().find(hash) != nullptr) return forward(arrival, offerer != nullptr, now);
  unforwarded_.push_back({hash, offerer != nullptr});
}

void Intake::on_small_block(uint32_t peer, const Hash& hash, const ledger::ParsedBlock& parsed,
                            Instant now) {
  const std::string sender = fmt::format("relay {}", peer);
  if (!parsed.block) {
    context_.count("bad_bodies");
    return context_.host.on_refused({hash, sender, to_string(parsed.fault)});
  }
  context_.host.on_given(hash, now);
  const auto prepared = std::make_shared<transfer::PreparedBlock>(parsed.block);
  quarantine_.add({prepared, transfer::RangeSet({0, prepared->info().body_bytes})},
                  {.kind = SenderKind::peer, .name = sender, .described = true}, now);
}

void Intake::on_accepted(Arrival& arrival, Instant now) {
  const transfer::PreparedBlock& prepared = *arrival.prepared;
  if (const auto split = splits_.better_than(prepared.split(), *prepared.block()))
    arrival.objects = transfer::code_objects(prepared, split->ranges(*prepared.block()));
  const auto found = std::ranges::find(unforwarded_, arrival.prepared->hash(), &Unforwarded::first);
  if (found == unforwarded_.end()) return;
  forward(arrival, found->second, now);
  unforwarded_.erase(found);
}

}  // namespace tessera::slowpath
