#include "slowpath/intake/intake.h"

#include <fmt/format.h>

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
size_t units_of(const wire::BlockInfo& info) { return (info.body_bytes >> 16) + 4; }
constexpr size_t kOffererUnits = 128;
constexpr size_t kNodeUnits = 1024;
constexpr size_t kPoolUnits = 2048;
// A download must have had this long before it is pushed out for being slow.
constexpr Duration kTrial = 500ms;
constexpr size_t kMostOfferers = 1024;
// What repair data is sized for. Beyond the second, it would only add to the loss.
constexpr double kLeastLoss = 0.005;
constexpr double kMostLoss = 0.1;
// Of the port, for transactions that may spare the peers a round trip. A port that carries a tenth
// of what it believes then fills half of a 100 ms queue. At 10 Gbit/s it is 0.9 MB for each of 7.
constexpr Duration kMostTimeForRecent = 5ms;

transfer::Claim claim_of(bool data_follows, const fastpath::Sender& sender, const Hash& hash) {
  return {data_follows ? transfer::push_token(sender.session, hash) : 0};
}

}  // namespace

std::optional<Intake::Answer> Intake::judge(const wire::BlockInfo& info, const Hash& hash,
                                            bool member, std::string_view sender) {
  const ledger::ChainParams& chain = context_.roster().chain;
  if (!ledger::has_claimed_work(info.header, hash, chain)) {
    context_.count("offers_without_work");
    return Answer{State::rejected, std::string(to_string(HeaderVerdict::no_work))};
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
    // If it came before its parent, its header has not yet been counted toward a deep fork.
    if (!item->waits_because.empty()) deep_forks_.defers(info.header, hash, member, context_.wall);
    return Answer{item->waits_because.empty() ? State::received : State::deferred,
                  item->waits_because};
  }
  if (!transfer::plausible(info, chain)) {
    return Answer{State::rejected,
                  fmt::format("a block of {} bytes is outside the chain's limit of {}",
                              info.body_bytes, chain.max_block_bytes)};
  }
  if (validated == nullptr && deep_forks_.defers(info.header, hash, member, context_.wall)) {
    return Answer{
        State::deferred,
        fmt::format("it forks over {} blocks below the tip, and its branch shows less work",
                    wire::kForkWindow)};
  }
  if (const Entry* parent = inventory_.tree().find(info.header.parent);
      parent != nullptr && !inventory_.can_build_on(*parent)) {
    return Answer{State::deferred, "it forks below the oldest block that this relay keeps"};
  }
  const HeaderVerdict verdict = inventory_.tree().check(info.header, context_.wall);
  if (verdict == HeaderVerdict::too_early || verdict == HeaderVerdict::parent_unknown) {
    if (ledger::comparable_work(info.header, inventory_.tip().header)) return std::nullopt;
    return Answer{State::deferred, std::string(to_string(verdict))};
  }
  if (verdict != HeaderVerdict::ok && verdict != HeaderVerdict::known) {
    return Answer{State::rejected, std::string(to_string(verdict))};
  }
  return std::nullopt;
}

std::string Intake::name_of(const fastpath::Sender& sender, const wire::Channel& channel) const {
  if (sender.kind == SenderKind::peer) return fmt::format("relay {}", sender.member);
  const std::vector<wire::RosterPool>& pools = context_.roster().pools;
  const std::string address = to_string(channel.path.remote);
  return sender.kind == SenderKind::pool && sender.member < pools.size()
             ? fmt::format("pool {:?} at {}", pools[sender.member].name, address)
             : "a node at " + address;
}

// The first that offered or announced it. Its bytes may have come from several.
std::string Intake::peer_that_sent(const wire::BlockInfo& info, const Hash& hash) const {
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
      return std::tuple(offerer.source.use_count() > 1, offerer.kind == SenderKind::pool,
                        offerer.last_offer);
    });
    fetcher_.cancel_if([&](const Job& job) { return job.offerer == least->second.source; });
    offerers_.erase(least);
  }
  Offerer& offerer = offerers_[key];
  if (!offerer.source) {
    offerer.name = name_of(sender, channel);
    offerer.source = std::make_shared<transfer::Source>(
        transfer::Source{channel, std::make_shared<transfer::Link>()});
  }
  offerer.source->channel.session = channel.session;
  // It answers to the address that asks, and may have lost its way to the one that it used first.
  if (sender.proven) offerer.source->channel.path = channel.path;
  // Requests are larger than offers, so they go only to a proven address.
  offerer.source->usable |= sender.proven;
  offerer.kind = sender.kind;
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
  return offerer != nullptr ? offerer->kind == SenderKind::pool : !job.offerer;
}

bool Intake::under_way(const Offerer& offerer, const wire::BlockInfo& info) const {
  return std::ranges::any_of(fetcher_.jobs(), [&](const Job& job) {
    return job.offerer == offerer.source && job.download->info() == info;
  });
}

bool Intake::find_place(const Offerer& offerer, const Hash& hash, Instant now) {
  size_t own_units = 0;
  size_t kind_units = 0;
  const transfer::Download* slowest = nullptr;
  const auto speed = [&](const transfer::Download& download) {
    return download.bytes_received() / to_seconds(now - download.started());
  };
  for (const Job& job : fetcher_.jobs()) {
    const Offerer* other = find_offerer(job.offerer);
    if (other == nullptr || other->kind != offerer.kind) continue;
    const transfer::Download& download = *job.download;
    if (other == &offerer && download.hash() == hash) return true;
    kind_units += units_of(download.info());
    own_units += other == &offerer ? units_of(download.info()) : 0;
    if (now > download.started() + kTrial &&
        (slowest == nullptr || speed(download) < speed(*slowest))) {
      slowest = &download;
    }
  }
  if (own_units >= kOffererUnits) {
    fetcher_.cancel_if([&](const Job& job) {
      return job.offerer == offerer.source && now > job.download->last_progress() + 2 * kTrial;
    });
    return false;
  }
  const size_t most = offerer.kind == SenderKind::pool ? kPoolUnits : kNodeUnits;
  if (kind_units < most) return true;
  fetcher_.cancel_if([&](const Job& job) { return job.download.get() == slowest; });
  return slowest != nullptr && kind_units < most + kOffererUnits;
}

Intake::Answer Intake::collect(const fastpath::Sender& sender, const wire::Channel& channel,
                               const wire::Offer& offer, const Hash& hash, Instant now) {
  Offerer& offerer = offerer_for(sender, channel, now);
  // Otherwise a far submitter would be asked for everything twice.
  if (transfer::PathEstimator& path = offerer.source->path; !path.measured()) {
    path = transfer::PathEstimator(std::clamp<Duration>(offer.rtt_ms * 1ms, path.rtt(), 1s));
  }
  if (offerer.fault != ledger::BodyFault::none && offerer.bad_info == offer.info) {
    return {State::rejected, std::string(to_string(offerer.fault))};
  }
  if (sender.proven) fetcher_.follow_offerer(offer.info, offerer.source, now);
  const bool rationed = sender.kind == SenderKind::node && !under_way(offerer, offer.info);
  const Instant free_at =
      std::max({offerer.rest_until, bad_bodies_.free_at() - 1s, started_bytes_.free_at() - 1s});
  if ((rationed && now < free_at) || !find_place(offerer, hash, now)) {
    context_.count("offers_put_off");
    return {State::fetching};
  }
  if (rationed) started_bytes_.charge(offer.info.body_bytes, now);
  fetcher_.fetch_from_offerer(offer.info, hash, offerer.source,
                              claim_of(offer.data_follows, sender, hash), now);
  return {State::fetching};
}

void Intake::on_client_offer(const fastpath::Sender& sender, wire::Channel& channel,
                             const wire::Offer& offer, Instant now) {
  const Hash hash = offer.info.header.hash();
  const bool pool = sender.kind == SenderKind::pool;
  const std::string name = name_of(sender, channel);
  std::optional<Answer> answer = judge(offer.info, hash, pool, name);
  if (answer && answer->state == State::rejected) {
    context_.host.on_refused({hash, name, answer->reason, !pool});
    if (sender.proven) receipts_.reject(channel, sender.kind, offer, answer->reason, now);
  }
  if (!answer) answer = collect(sender, channel, offer, hash, now);
  if (!sender.proven) return;
  send_status(channel, hash, answer->state, answer->reason);
  if (answer->state != State::rejected) receipts_.ask(channel, sender.kind, hash, offer.nonce, now);
}

void Intake::on_peer_offer(const fastpath::Sender& sender, Peer& peer, const wire::PeerOffer& offer,
                           Instant now) {
  const Hash hash = offer.info.header.hash();
  peer_offers_.push_back({hash, peer.id});
  for (const Forward& forward : forwards_) {
    if (forward.peer == peer.id && forward.block == hash) to_peers_.cancel(forward.job);
  }
  size_t units = 0;
  for (const Job& job : fetcher_.jobs()) units += job.offerer ? 0 : units_of(job.download->info());
  if (judge(offer.info, hash, true, name_of(sender, peer.channel())) || units > kPoolUnits) return;
  fetcher_.fetch_from_relay(offer.info, hash, peer.source,
                            claim_of(offer.data_follows, sender, hash), true, now);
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
  std::shared_ptr<transfer::SendPlan> plan;
  if (with_data) {
    const double loss = std::clamp(context_.port.loss(), kLeastLoss, kMostLoss);
    plan = std::make_shared<transfer::SendPlan>(arrival.prepared);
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
  const SenderKind kind = offerer != nullptr ? offerer->kind : SenderKind::peer;
  const std::string sender =
      offerer != nullptr ? offerer->name : peer_that_sent(download.info(), download.hash());
  if (!download.block()) {
    context_.count("bad_bodies");
    context_.host.on_refused(
        {download.hash(), sender, to_string(download.fault()), kind == SenderKind::node});
    if (offerer == nullptr) return;
    offerer->bad_info = download.info();
    offerer->fault = download.fault();
    offerer->rest_until = now + 1s;
    if (offerer->kind == SenderKind::node) bad_bodies_.charge(1, now);
    if (job.offerer->usable) {
      send_status(job.offerer->channel, download.hash(), State::rejected,
                  to_string(download.fault()));
    }
    return;
  }
  const Hash& hash = download.hash();
  context_.host.on_given(hash, download.last_progress());
  const Arrival arrival{std::make_shared<transfer::PreparedBlock>(download.block()),
                        download.novel()};
  quarantine_.add(arrival, {kind, sender, now - download.started()}, now);
  const Quarantine::Item* item = quarantine_.find(hash);
  if (item == nullptr || quarantine_.verdict_on(hash) != nullptr) return;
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
                  {SenderKind::peer, sender}, now);
}

void Intake::on_accepted(const Arrival& arrival, Instant now) {
  const auto found = std::ranges::find(unforwarded_, arrival.prepared->hash(), &Unforwarded::first);
  if (found == unforwarded_.end()) return;
  forward(arrival, found->second, now);
  unforwarded_.erase(found);
}

}  // namespace tessera::slowpath
