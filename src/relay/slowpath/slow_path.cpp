#include "slowpath/slow_path.h"

#include "slowpath/clients/announcer.h"
#include "slowpath/clients/archive.h"
#include "slowpath/clients/attester.h"
#include "slowpath/clients/early_word.h"
#include "slowpath/clients/extent_desk.h"
#include "slowpath/clients/header_service.h"
#include "slowpath/clients/life_desk.h"
#include "slowpath/clients/listing.h"
#include "slowpath/clients/pool_watch.h"
#include "slowpath/clients/roster_census.h"
#include "slowpath/clients/roster_push.h"
#include "slowpath/clients/small_blocks.h"
#include "slowpath/clients/survey_desk.h"
#include "slowpath/forecast/transaction_intake.h"
#include "slowpath/intake/body_votes.h"
#include "slowpath/intake/early_checks.h"
#include "slowpath/mesh/audit.h"
#include "slowpath/mesh/certifier.h"
#include "slowpath/mesh/early_witnesses.h"
#include "slowpath/mesh/lookout.h"
#include "slowpath/mesh/roster_watch.h"
#include "wire/dispatch.h"
#include "wire/drain.h"
#include "wire/recent_seals.h"

namespace tessera::slowpath {
namespace {

using fastpath::SenderKind;
using ledger::Entry;
using ledger::Hash;
using wire::Type;

// For what the scrub finds, and for damaged blocks that no peer could give before.
constexpr Duration kDamageCheckPeriod = 2s;

bool fetches(Type type) {
  constexpr std::array kFetch{Type::request, Type::archive_request, Type::get_headers,
                              Type::describe, Type::ask_blocks};
  return std::ranges::count(kFetch, type) > 0;
}

// A copy of such a question must not be answered again.
bool draws_many(Type type) {
  constexpr std::array kDrawMany{Type::get_chain, Type::ask_checkpoint, Type::ask_extents,
                                 overview::AskRecord::kType};
  return fetches(type) || std::ranges::count(kDrawMany, type) > 0;
}

// A block is sent by several ways at once, so some of its pieces always come when it is whole.
std::string_view why_not_taken(Type type) {
  return type == Type::upload ? "surplus" : "unexpected";
}

}  // namespace

class SlowPath::Impl final : transfer::Fetcher::Owner, transfer::Tracker::Owner, Quarantine::Owner {
 public:
  Impl(Setup setup, Instant now);

  void from_fronts(Instant now);
  // Both return the reason for which the datagram was dropped, if it was.
  // A `rider` of the datagram is taken in place of its message.
  std::string_view from_client(const feed::Datagram& passed, const wire::Rider* rider = nullptr);
  // Without a path, it came by a detour.
  std::string_view from_peer(ByteView datagram, const wire::Path* path, Instant now);
  Instant advance(Instant now, WallTime wall);
  void reload(Identity identity, Instant now);
  Report report(Instant now) const;

  std::optional<ledger::Height> height_on_best_chain(const Hash& block) const {
    const Entry* entry = inventory_.find_validated(block);
    if (entry == nullptr || ledger::HeaderTree::ancestor(&inventory_.tip(), entry->height) != entry)
      return std::nullopt;
    return entry->height;
  }
  Hash last_held_of(wire::RelayId id) const {
    const auto peer = mesh_.peers().find(id);
    const Entry* theirs = peer == mesh_.peers().end()
                              ? nullptr
                              : inventory_.tree().find(peer->second.holdings.tip.header.hash());
    if (theirs == nullptr) return inventory_.tip().hash;
    const Entry* held = ledger::HeaderTree::fork_point(&inventory_.tip(), theirs);
    while (held != theirs) {
      const Entry* next = ledger::HeaderTree::ancestor(theirs, held->height + 1);
      if (!inventory_.validated(*next)) break;
      held = next;
    }
    return held->hash;
  }
  const ledger::HeaderTree& tree() const { return inventory_.tree(); }
  Listing& listing() { return listing_; }
  const RosterPush& roster_push() const { return roster_push_; }
  Lookout& lookout() { return lookout_; }
  void count_drop(std::string_view reason) {
    if (!reason.empty()) ++drops_[reason];
  }

 private:
  bool is_costly_repeat(const wire::Sealed& sealed, const wire::Path& path);
  bool from_anyone(const wire::Sealed& sealed, const fastpath::Sender& sender,
                   wire::Channel& channel, Instant now);
  void refetch_damaged();
  std::string floor_obstacle() const;
  overview::Vitals vitals(const feed::Vitals& fronts) const;

  void on_download_ended(const transfer::Fetcher::Job& job, Instant now) override {
    lookout_.on_download_ended(*job.download);
    intake_.on_download_ended(job, now);
    tracker_.poke();
  }
  bool wants(const Entry& entry) const override {
    return (!inventory_.validated(entry) || inventory_.damaged(entry)) &&
           inventory_.can_build_on(*entry.parent) && quarantine_.verdict_on(entry.hash) == nullptr;
  }
  bool has_room_for(const Entry& entry) const override { return quarantine_.has_room_for(entry); }
  bool has_arrived(const Entry& entry) const override {
    return quarantine_.find(entry.hash) != nullptr;
  }
  void on_small_block(transfer::HolderId id, const Entry& entry, Bytes&& bytes,
                      Instant now) override {
    intake_.on_small_block(id, entry.hash, ledger::parse_block(std::move(bytes), {}, witness_time_),
                           now);
  }
  void on_header(const Entry& entry) override {
    resync_.on_progress(entry, last_advance_);
    audit_.on_header(entry);
  }
  void on_chain_page(transfer::HolderId id, const wire::Headers& page) override {
    older_.on_page(id, page);
  }

  bool announces() const override { return resync_.done(); }
  void on_accepted(const Entry& entry, Arrival arrival, Instant now) override;
  void on_held(const Entry& entry, Instant now) override;
  void on_tip_regained(Instant now) override {
    tip_moved_ = now;
    archive_.warm_cache();
  }
  void on_valid(const Entry& entry, Instant now) override {
    if (announcer_.current()) early_word_.tell(entry.header, now);
  }
  void on_invalid(const Hash& hash, std::string_view reason) override;
  void on_body_unknown(const Hash& hash) override {
    body_votes_.ask_about(*quarantine_.find(hash));
  }
  void on_lost(const Hash& hash) override {
    if (const Entry* entry = inventory_.find_validated(hash)) tracker_.want(*entry);
    tracker_.poke();
  }

  Context context_;
  wire::RecentSeals recent_{1 << 19, context_.keyring.pass_key()};
  Inventory inventory_;
  Floor floor_{context_};
  transfer::Mempool mempool_;
  RecentTransactions recent_transactions_;
  const uint32_t witness_time_ = context_.has_validator ? context_.roster().chain.witness_time : 0;
  transfer::Assembler assembler_{&mempool_, witness_time_};
  transfer::Fetcher fetcher_{assembler_, *this, true};
  transfer::Tracker tracker_{inventory_.tree(), fetcher_, *this, true};
  transfer::SendQueue to_peers_{context_.port, {}};  // It waits for nothing else on the port.
  Mesh mesh_{context_, inventory_, tracker_};
  Detours detours_{context_, mesh_};
  Resync resync_;
  Forecast forecast_{context_, mempool_};
  Quarantine quarantine_{context_, inventory_, floor_, *this};
  Audit audit_{context_, inventory_, mesh_, quarantine_, tracker_};
  RejectedBranches rejected_{context_, inventory_};
  Lag lag_{context_, inventory_, mesh_, quarantine_, rejected_};
  fastpath::Load load_{context_.limits, context_.fast, context_.port,
                       directory::Directory::trimmed_from(context_.limits.servers)};
  Announcer announcer_{context_, inventory_, mesh_, floor_, resync_, lag_, forecast_};
  Receipts receipts_{context_, inventory_, quarantine_, mesh_};
  Splits splits_{mempool_, recent_transactions_};
  Intake intake_{context_,  inventory_,           mesh_,  quarantine_, receipts_, fetcher_,
                 to_peers_, recent_transactions_, splits_};
  BodyVotes body_votes_{context_, mesh_, quarantine_, fetcher_};
  EarlyChecks early_checks_{context_, fetcher_, intake_, quarantine_};
  Archive archive_{context_, inventory_, quarantine_, to_peers_, [this] { refetch_damaged(); }};
  OlderChain older_{context_, inventory_, tracker_.questions()};
  HeaderService headers_{inventory_,
                         older_,
                         context_.port,
                         context_.fronts,
                         context_.limits.header_datagrams_per_s,
                         std::bind_front(&Archive::charge_answers, &archive_),
                         [this] { return announcer_.advertising(); }};
  SmallBlocks small_blocks_{context_, inventory_, headers_};
  TransactionIntake transactions_{context_, mesh_, mempool_, recent_transactions_, forecast_};

  Listing listing_{context_};
  Attester attester_{context_, lag_};
  ExtentDesk extents_{context_, inventory_, mesh_};
  PoolWatch pools_;
  EarlyWord early_word_{context_};
  Certifier certifier_{context_, inventory_, mesh_};
  RosterWatch roster_watch_{context_, mesh_};
  RosterCensus census_{context_.roster(), context_.limits.subscribers};
  RosterPush roster_push_;
  Lookout lookout_;
  LifeDesk lives_{context_, mesh_, lookout_.overview(), inventory_, older_, intake_};
  SurveyDesk surveys_{context_,   mesh_,       lookout_.overview().mining(),
                      inventory_, quarantine_, intake_.deep_forks()};

  Instant last_advance_;
  Instant tip_moved_;
  Instant damage_check_at_ = kLongAgo;
  std::map<std::string_view, uint64_t> drops_;
};

SlowPath::Impl::Impl(Setup setup, Instant now)
    : context_(std::move(setup)),
      inventory_(context_.chain),
      resync_(context_, inventory_, mesh_, detours_, floor_, now),
      pools_(context_, now),
      roster_push_(context_, now),
      lookout_(context_, mesh_, now),
      last_advance_(now),
      tip_moved_(now) {
  announcer_.advance(now);  // Withdraws whatever the last run left in the cache.
  archive_.warm_cache();
  if (const ledger::BlockPtr block = floor_.candidate().in_doubt_above(inventory_.tip().work))
    quarantine_.add({std::make_shared<transfer::PreparedBlock>(block)},
                    {SenderKind::peer, "its last run"}, now);
}

void SlowPath::Impl::refetch_damaged() {
  for (const Entry* entry : inventory_.find_damage()) {
    if (const transfer::PreparedBlockPtr copy = archive_.copy_of_tip(entry->hash))
      quarantine_.add({copy}, {SenderKind::peer, "its own memory"}, last_advance_);
    tracker_.want(*entry);
  }
}

void SlowPath::Impl::on_held(const Entry& entry, Instant now) {
  receipts_.on_held(entry.hash);
  resync_.on_progress(entry, now);
  fetcher_.cancel_if(
      [&](const transfer::Fetcher::Job& job) { return job.download->hash() == entry.hash; });
  tracker_.poke();
}

void SlowPath::Impl::on_accepted(const Entry& entry, Arrival arrival, Instant now) {
  archive_.keep(arrival.prepared);
  transactions_.on_accepted(arrival.prepared->block(), now);
  intake_.on_accepted(arrival, now);
  forecast_.on_accepted(arrival.prepared->block());
  const overview::Origin origin = lives_.on_accepted(entry);
  pools_.on_accepted(origin);
  if (resync_.done()) lookout_.on_accepted(entry, arrival.prepared->info().body_bytes, origin, now);
  on_held(entry, now);
  announcer_.make_parcel(arrival, entry);
  if (&entry == &inventory_.tip()) {
    tip_moved_ = now;
    announcer_.on_new_tip(std::move(arrival));
  } else if (entry.work == inventory_.tip().work) {
    announcer_.on_rival(std::move(arrival), entry.height);
  }
}

void SlowPath::Impl::on_invalid(const Hash& hash, std::string_view reason) {
  receipts_.tell(hash, wire::OfferStatus::State::rejected, reason);
  rejected_.on_invalid(hash);
  tracker_.poke();
}

bool SlowPath::Impl::is_costly_repeat(const wire::Sealed& sealed, const wire::Path& path) {
  return draws_many(sealed.type()) && recent_.repeats(sealed, path);
}

// The messages that peers and clients have in common.
bool SlowPath::Impl::from_anyone(const wire::Sealed& sealed, const fastpath::Sender& sender,
                                 wire::Channel& channel, Instant now) {
  if (sealed.type() == Type::upload) {
    CutThrough& cut_through = intake_.cut_through();
    if (sender.kind == SenderKind::pool) cut_through.on_pool_upload(sender.session, sealed.payload);
    if (sender.kind == SenderKind::peer &&
        cut_through.on_peer_upload(sealed.payload, splits_.named_by(SenderKind::pool), now))
      return true;
    return splits_.named_by(sender.kind).take(sealed.envelope.id, sealed.payload) ||
           fetcher_.on_data(sealed.payload, now);
  }
  if (sealed.type() == Type::filler) return true;
  if (sender.kind != SenderKind::node && transactions_.receive(sealed, sender, channel, now))
    return true;
  return wire::dispatch(
      sealed, [&](const wire::GetHeaders& request) { headers_.answer(channel, request, now); },
      [&](const wire::GetChain& request) { headers_.answer(channel, request, now); },
      [&](const wire::Describe& request) { headers_.answer(channel, request, now); },
      [&](const wire::AskBlocks& ask) { small_blocks_.answer(channel, ask, now); },
      [&](const wire::Request& request) { archive_.on_request(channel, request, now); },
      [&](const wire::RequestStatus& status) {
        fetcher_.on_status(status, now);
        if (sender.kind == SenderKind::pool) pools_.on_status(sender.member, status, now);
      });
}

std::string_view SlowPath::Impl::from_client(const feed::Datagram& passed,
                                             const wire::Rider* rider) {
  const wire::Delivery delivery = wire::Delivery::unwrap(passed.path, passed.bytes);
  const Instant now = passed.arrived;
  const wire::Path& path = delivery.path;
  std::optional<wire::Sealed> sealed = wire::Sealed::split(delivery.datagram);
  if (!sealed) return "malformed";
  const std::optional<fastpath::Sender> sender = context_.fronts.open(*sealed, delivery, passed);
  if (!sender) return "forged";
  if (rider != nullptr) {
    sealed->envelope.type = static_cast<uint8_t>(rider->type);
    sealed->payload = rider->message;
  }
  if (lookout_.from_client(*sealed, *sender, delivery, now)) return "";
  const bool pool = sender->kind == SenderKind::pool;
  if (!sender->proven && !wire::may_be_blind(sealed->type(), pool)) return "unproven";
  if (is_costly_repeat(*sealed, path)) return "repeated";
  const bool carried = delivery.voucher.has_value();
  if (pool && sender->proven) pools_.on_heard(sender->member, carried, now);
  if (pool && lives_.from_pool(*sealed, *sender, now)) return "";

  wire::Channel channel{.outbox = &context_.fronts,
                        .path = path,
                        .session = sender->session,
                        .to_client = true,
                        .counter = sealed->envelope.counter};
  const bool taken =
      from_anyone(*sealed, *sender, channel, now) ||
      wire::dispatch(
          *sealed,
          [&](const wire::Offer& offer) { intake_.on_client_offer(*sender, channel, offer, now); },
          [&](const wire::BranchPage& page) { intake_.on_branch(*sender, channel, page, now); },
          [&](const wire::Subscribe& /*terms*/) {
            census_.on_subscribe(channel, now);
            if (pool) pools_.probe(sender->member, channel, now);
            if (pool) early_word_.on_subscribe(channel, now);
          },
          [&](const wire::Enlist& enlist) {
            if (!pool) listing_.on_enlist(channel, enlist, now);
          },
          // Each node subscribes at two relays.
          [&](const wire::AskNeighbours& ask) {
            listing_.on_ask(channel, ask, context_.fronts.most_nodes(now) / 2, now);
          },
          [&](const wire::AskRoster& ask) {
            census_.on_ask(channel, ask, now);
            headers_.answer(channel, context_.roster(), ask, now);
          },
          [&](const wire::AskNextRoster& ask) {
            if (!census_.on_ask(channel, ask, now)) return;
            roster_push_.on_ask(channel, ask.held_serial, now);
            headers_.answer(channel, context_.roster(), ask.next(), now);
          },
          [&](const wire::AskCheckpoint& ask) {
            headers_.answer(channel, certifier_.certificate(), ask, now);
          },
          [&](const wire::AskVoucher& ask) {
            channel.send(wire::Voucher{
                ask.path, context_.keyring.voucher_for(path.remote, sealed->envelope.id)});
          },
          [&](const wire::AskFull& ask) {
            if (!headers_.admits(channel, inventory_.tip().height, now)) return;
            channel.send(wire::Full{ask.nonce});
            headers_.account(channel, 1, now);
          },
          [&](const wire::AskAttestation& ask) { attester_.on_ask(channel, ask, now); },
          [&](const wire::AskExtents& ask) { extents_.on_ask(channel, ask, now); },
          [&](const wire::AskSurvey& ask) { surveys_.on_ask(channel, ask, now); },
          [&](const wire::AskSizes& ask) {
            receipts_.vouch(channel, Party::of(*sender, path.remote), ask, now);
          },
          [&](const wire::AskCatalogue& ask) {
            receipts_.vouch(channel, Party::of(*sender, path.remote), ask, now);
          },
          [&](const wire::Witness& witness) { resync_.on_witness(witness.announcement, now); });
  return taken ? "" : why_not_taken(sealed->type());
}

void SlowPath::Impl::from_fronts(Instant now) {
  context_.fronts.receive(
      [this](const feed::Datagram& passed) {
        const wire::Riders riders = wire::type_of(passed.bytes) == Type::poll
                                        ? wire::riders_of(passed.bytes)
                                        : wire::Riders{};
        if (riders.empty()) count_drop(from_client(passed));
        for (const wire::Rider& rider : riders) {
          // The front has taken these.
          if (rider.type != Type::hold_lanes && rider.type != Type::forecast)
            count_drop(from_client(passed, &rider));
        }
      },
      [this](const wire::Usage& usage) {
        for (auto& [id, peer] : mesh_.peers()) {
          if (peer.heard()) peer.channel().send(usage);
        }
      },
      now);
}

std::string_view SlowPath::Impl::from_peer(ByteView datagram, const wire::Path* path, Instant now) {
  const bool by_detour = path == nullptr;
  const std::optional<wire::Sealed> sealed = wire::Sealed::split(datagram);
  if (!sealed) return "malformed";
  std::optional<fastpath::Sender> sender = context_.keyring.open(*sealed, {}, now);
  if (!sender || sender->kind != SenderKind::peer) return "forged";
  const auto found = mesh_.peers().find(static_cast<wire::RelayId>(sender->member));
  if (found == mesh_.peers().end()) return "forged";
  Peer& peer = found->second;
  if (!by_detour) mesh_.meter().on_received(peer.id, datagram);
  if (is_costly_repeat(*sealed, {}) ||
      (draws_many(sealed->type()) && mesh_.is_old(peer, sealed->envelope.pass, now)))
    return "repeated";
  sender->proven = true;  // Replies go to its address in the roster.

  const bool restarting = wire::dispatch(
      *sealed,
      [&](const wire::Inquiry& inquiry) {
        peer.trickle.on_inquiry(now);
        resync_.on_inquiry(peer, inquiry, by_detour, now);
      },
      [&](const wire::Testimony& testimony) { resync_.on_testimony(peer, testimony, now); });
  if (restarting) return "";
  if (by_detour || peer.paths.empty()) return "unexpected";
  if (fetches(sealed->type())) peer.fetched = now;
  const bool taken =
      from_anyone(*sealed, *sender, peer.channel(), now) ||
      lookout_.from_peer(peer, *sealed, now) || lives_.from_peer(peer, *sealed, *sender, now) ||
      wire::dispatch(
          *sealed,
          [&](const wire::Heartbeat& heartbeat) {
            mesh_.on_heartbeat(peer, heartbeat, sealed->envelope, *path, now);
            audit_.on_holdings(peer, now);
            intake_.on_holdings(peer);
          },
          [&](const Hearsay& hearsay) { Mesh::on_hearsay(peer, hearsay, now); },
          [&](const wire::ChainAnchor& anchor) { audit_.on_anchor(peer, anchor); },
          [&](const wire::Tally& tally) { mesh_.meter().on_tally(peer.id, peer.channel(), tally); },
          [&](const wire::TallyAnswer& answer) { mesh_.on_tally_answer(peer, answer, now); },
          [&](const wire::PathProbe& probe) { Mesh::on_path_probe(peer, probe, *path); },
          [&](const wire::PathEcho& echo) { mesh_.on_path_echo(peer, echo, now); },
          [&](const wire::Usage& usage) { context_.fronts.on_peer_usage(usage); },
          [&](const wire::AskRoster& ask) { roster_watch_.on_ask(peer, *path, ask); },
          [&](const wire::RosterPiece& piece) { roster_watch_.on_piece(peer, piece, now); },
          [&](const wire::AskVote& ask) { certifier_.on_ask(peer, ask); },
          [&](const wire::Votes& votes) { certifier_.on_votes(peer, votes); },
          [&](const wire::AskExtents& ask) { extents_.on_ask(peer, ask); },
          [&](const wire::SignedExtent& answer) { extents_.on_answer(answer); },
          [&](const wire::AskSurvey& ask) { surveys_.on_ask(*sender, peer, ask, now); },
          [&](const wire::Survey& answer) { surveys_.on_answer(peer, answer); },
          [&](const wire::About& about) { peer.about = about; },
          [&](const wire::Notice& notice) {
            Mesh::read_if_new(peer, notice, now);
            Mesh::on_notice(peer, notice);
          },
          [&](const wire::PeerOffer& offer) { intake_.on_peer_offer(*sender, peer, offer, now); },
          [&](const wire::PassedOffer& offer) {
            intake_.on_passed_offer(*sender, peer, offer, now);
          },
          [&](const wire::Headers& headers) { tracker_.on_headers(peer.id, headers, now); },
          [&](const wire::Description& answer) {
            tracker_.on_description(peer.id, answer, now);
            audit_.on_description(peer, answer);
            body_votes_.on_description(peer.id, answer);
          },
          [&](const wire::BlockSlice& slice) { tracker_.on_slice(peer.id, slice, now); },
          [&](const wire::AskReceipt& ask) {
            receipts_.ask(peer.channel(), Party::of(*sender, {}), ask.block, ask.nonce, now);
          },
          [&](const wire::SignedReceipt& message) {
            receipts_.on_peer_receipt(peer.id, message.receipt);
          },
          [&](const wire::TxWant& want) { peer.gossip.on_want(want, now); },
          [&](const wire::Detour& detour) {
            if (detour.to != context_.identity.id) return detours_.pass_on({0, detour}, peer, now);
            if (detours_.is_new(detour)) count_drop(from_peer(detour.datagram, nullptr, now));
          },
          [&](const wire::LongDetour& detour) { detours_.pass_on(detour, peer, now); });
  return taken ? "" : why_not_taken(sealed->type());
}

Instant SlowPath::Impl::advance(Instant now, WallTime wall) {
  context_.wall = wall;
  context_.block_clock = mesh_.block_clock(now);
  if (const Instant last = std::exchange(last_advance_, now); now - last > kLongPause) {
    resync_.start_again(now);
  } else if (now - last > kLongPause / 3 && !resync_.done()) {
    resync_.on_stall(last, now);
  }

  if (now >= damage_check_at_ || inventory_.tip_has_rotted()) {
    damage_check_at_ = now + kDamageCheckPeriod;
    refetch_damaged();
  }

  // In the order of a block's way through the relay, so that each step follows in the same call.
  if (intake_.cut_through().advance(now)) return now;
  tracker_.advance(now, context_.block_clock);
  early_checks_.advance();
  Instant next = body_votes_.advance(now);
  next = std::min(next, fetcher_.advance(now));
  next = std::min(next, quarantine_.advance(now));
  if (!resync_.done() || context_.fronts.relay_drains()) pools_.on_silent(now);
  if (!resync_.done()) {
    if (const Entry* entry = quarantine_.being_judged()) resync_.on_progress(*entry, now);
    for (const transfer::Fetcher::Job& job : fetcher_.jobs()) {
      const Entry* entry = job.offerer ? nullptr : inventory_.tree().find(job.download->hash());
      if (entry != nullptr) resync_.on_progress(*entry, job.download->last_headway());
    }
  }
  next = std::min(next, context_.port.review(now, mesh_.overdue_share(now)));
  next = std::min({next, to_peers_.advance(now), mesh_.advance(now)});
  context_.fronts.set_peers_heard(mesh_.peers_heard());
  next = std::min(next, resync_.advance(quarantine_.validating(), now));
  audit_.advance(resync_.done(), floor_.trusted(), older_, now);
  rejected_.advance(now);
  floor_.advance(now);  // It takes its first seq from the clock.
  next = std::min({next, announcer_.advance(now), floor_.advance(now)});
  receipts_.advance(now);
  listing_.advance(now);
  next = std::min(next, attester_.advance(now));
  next = std::min(next, extents_.advance(now));
  const feed::Vitals fronts = context_.fronts.total(now);
  if (!fronts.strained && !fronts.pushing && !quarantine_.validating())
    next = std::min(next, forecast_.advance(fronts.followers, now));
  context_.fronts.set_outlook(forecast_.outlook());
  next = std::min(next, context_.fronts.advance(now));
  certifier_.advance(now);
  if (resync_.done()) next = std::min(next, older_.advance(mesh_.heard_mask(), now));
  roster_watch_.advance(now);
  census_.advance(now);
  next = std::min(next, roster_push_.advance(now));
  load_.advance({context_.fronts.most_nodes(now), listing_.servers()}, now);
  next = std::min(
      next, lookout_.advance(vitals(fronts), fronts.pushing || quarantine_.validating(), now));
  next = std::min(next, lives_.advance(announcer_.hears_half(), now));  // The record is restored.
  next = std::min(next, surveys_.advance(now));
  return std::min({next, tracker_.advance(now, context_.block_clock), archive_.advance(now),
                   transactions_.advance(now)});
}

overview::Vitals SlowPath::Impl::vitals(const feed::Vitals& fronts) const {
  return {.advertising = announcer_.advertising(),
          .behind = lag_.behind(),
          .peers_heard = static_cast<uint8_t>(mesh_.peers_heard()),
          .height = inventory_.tip().height,
          .nodes = fronts.nodes,
          .pools = fronts.pools};
}

void SlowPath::Impl::reload(Identity identity, Instant now) {
  context_.reload(std::move(identity));
  mesh_.reload();
  floor_.on_reload(now);
  pools_.reload(now);
  certifier_.reload();
  roster_watch_.reload();
  census_.reload(context_.roster());
  lookout_.overview().set_roster(context_.identity.roster);
  announcer_.on_reload();
}

std::string SlowPath::Impl::floor_obstacle() const {
  if (!floor_.trouble().empty()) return "it cannot write its work floor: " + floor_.trouble();
  return quarantine_.validating()
             ? "it is writing its work floor to disk, in turn with a block that it validates"
             : "it is writing its work floor to disk";
}

Report SlowPath::Impl::report(Instant now) const {
  const Entry& tip = inventory_.tip();
  const feed::Vitals fronts = context_.fronts.total(now);
  Report report{.advertising = announcer_.advertising(),
                .silent_because = resync_.silent_because(),
                .behind_because = announcer_.behind_because(),
                .held_back_because = quarantine_.held_back_because(),
                .incomplete_because = audit_.incomplete_because(),
                .tip = tip.hash,
                .height = tip.height,
                .work = tip.work,
                .tip_age = now - tip_moved_,
                .node_subscribers = fronts.nodes,
                .pool_subscribers = fronts.pools,
                .carried_nodes = fronts.carried_nodes,
                .carried_pools = fronts.carried_pools,
                .seniors = fronts.seniors,
                .limits = load_.limits(),
                .listed_servers = listing_.servers(),
                .turned_away_percent = listing_.turned_away_percent(),
                .mempool_transactions = mempool_.size(),
                .quarantined_blocks = quarantine_.size(),
                .unjudged_blocks = quarantine_.unjudged(),
                .events = context_.events,
                .drops = drops_};
  if (!report.advertising && resync_.done()) {
    report.silent_because =
        inventory_.damaged(tip) ? "its tip is damaged, and not yet mended" : floor_obstacle();
  }
  for (const auto& [id, peer] : mesh_.peers()) {
    report.peers.push_back({id, peer.heard(), peer.source->path.rtt(), peer.holdings.height,
                            peer.holdings.work, peer.about, (lag_.lapsed_mask() >> id & 1) != 0});
  }
  report.pools = pools_.report(now);
  report.fronts = context_.fronts.report(now);
  for (const Report::Front& front : report.fronts) report.crowded |= front.vitals.crowded;
  if (fronts.recipes > 0) report.events["recipes_pushed"] = fronts.recipes;
  report.census = census_.counts();
  report.events["requests"] = fetcher_.counters().requests;
  report.events["request_timeouts"] = fetcher_.counters().timeouts;
  return report;
}

SlowPath::SlowPath(Setup setup, Instant now)
    : impl_(std::make_unique<Impl>(std::move(setup), now)) {}
SlowPath::~SlowPath() = default;

void SlowPath::receive_from_fronts(Instant now) { impl_->from_fronts(now); }

void SlowPath::receive_from_peer(const wire::Path& path, ByteView datagram, Instant arrived) {
  impl_->count_drop(impl_->from_peer(datagram, &path, arrived));
}

Instant SlowPath::advance(Instant now, WallTime wall) { return impl_->advance(now, wall); }
void SlowPath::reload(Identity identity, Instant now) { impl_->reload(std::move(identity), now); }
void SlowPath::set_as_map(std::shared_ptr<const directory::AsMap> map) {
  overview().set_map(map);
  impl_->listing().set_map(std::move(map));
}

overview::Overview& SlowPath::overview() const { return impl_->lookout().overview(); }
Bytes SlowPath::clients_record(Instant now) const { return impl_->roster_push().record(now); }
Report SlowPath::report(Instant now) const { return impl_->report(now); }
std::optional<ledger::Height> SlowPath::height_on_best_chain(const Hash& block) const {
  return impl_->height_on_best_chain(block);
}
std::optional<Hash> SlowPath::header_at(ledger::Height height) const {
  const Entry* entry = ledger::HeaderTree::ancestor(impl_->tree().best(), height);
  return entry != nullptr ? std::optional(entry->hash) : std::nullopt;
}
Hash SlowPath::last_held_of(wire::RelayId peer) const { return impl_->last_held_of(peer); }

}  // namespace tessera::slowpath
