#include "daemon/snapshots.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>

#include "base/error.h"
#include "overview/overview.h"
#include "slowpath/mesh/floor.h"
#include "wire/dispatch.h"

namespace tessera::daemon {
namespace {

// One download's whole window. Further questions are dropped, and asked again.
constexpr size_t kMaxReadsWaiting = 64;
// Blocks come first: nothing is served while the port is booked further ahead than this.
constexpr Duration kBusyPort = 20ms;
// After a failed fetch a stranded relay waits this long, and four times as long as that took. That
// spares its peers' links and its own disk, so questions that were only lost earn no rest.
constexpr Duration kLeastRest = 3s;
constexpr Duration kAnswerTurn = 100ms;

// Its coins are stored three times: as the snapshot, as the base and in the database.
constexpr uint64_t kCopiesOfCoins = 3;

}  // namespace

Snapshots::Snapshots(const Setup& setup)
    : setup_(setup),
      history_(uint64_t{std::random_device()()} << 32),
      past_(std::random_device()()),
      due_work_(slowpath::Floor::held_by(setup.host.floor_copy())),
      starting_(usable_snapshot() != nullptr && !keeps_every_block() && !is_owed_blocks() &&
                setup.chain.below_best(0).height == 0),
      worker_("snapshots", store::kBackgroundNiceness, setup.mailbox) {}

const wire::RosterSnapshot* Snapshots::usable_snapshot() const {
  const std::optional<wire::RosterSnapshot>& named = setup_.config.roster->snapshot;
  const bool usable =
      named && !setup_.config.validator && named->anchor.work > setup_.chain.below_best(0).work;
  return usable ? &*named : nullptr;
}

uint64_t Snapshots::snapshot_name() const {
  const wire::RosterSnapshot* named = usable_snapshot();
  return named != nullptr ? snapshot::name_of(named->digest) : 0;
}

bool Snapshots::takes(ByteView mesh_datagram) const {
  const std::optional<wire::Type> type = wire::type_of(mesh_datagram);
  return type == snapshot::Ask::kType || type == snapshot::Piece::kType ||
         type == snapshot::AskHistory::kType || type == snapshot::History::kType ||
         (starting_ && type == wire::Inquiry::kType);
}

// The slow path's own inquiries serve as well, since a snapshot may be named only later.
void Snapshots::overhear(const wire::Path& path, ByteView datagram, Instant now) {
  if (wire::type_of(datagram) != wire::Testimony::kType) return;
  const std::optional<PeerChannels::Received> received = setup_.peers.open(path, datagram, now);
  if (!received) return;
  wire::dispatch(received->sealed, [&](const wire::Testimony& testimony) {
    const bool was_owed = is_owed_blocks();
    due_work_ = std::max(due_work_, past_.receive(received->peer, testimony, now));
    if (was_owed || !is_owed_blocks()) return;
    set_owed(true, now);
    starting_ &= fetch_.has_value();
    if (fetch_) fetch_->abandon();
  });
}

std::vector<SnapshotFetch::Source> Snapshots::sources() const {
  std::vector<SnapshotFetch::Source> sources;
  for (const wire::RosterRelay& peer : setup_.config.roster->relays) {
    for (const wire::Channel& channel : setup_.peers.to(peer))
      sources.push_back({peer.id, channel});
  }
  return sources;
}

void Snapshots::receive(const wire::Path& path, ByteView datagram, Instant now) {
  const std::optional<PeerChannels::Received> received = setup_.peers.open(path, datagram, now);
  if (!received) return;
  wire::dispatch(
      received->sealed,
      [&](const snapshot::Ask& ask) {
        if (const auto back = setup_.peers.back(*received)) serve(*back, ask, now);
      },
      [&](const snapshot::Piece& piece) {
        if (starting_ && piece.total_bytes > 0 && !past_.has_testified(received->peer)) return;
        if (fetch_) fetch_->receive(received->peer, piece, now);
      },
      [&](const snapshot::AskHistory& ask) {
        if (auto back = setup_.peers.back(*received)) back->send(history_for(ask));
      },
      [&](const wire::Inquiry& inquiry) {
        if (auto back = setup_.peers.back(*received))
          back->send(snapshot::PastCheck::abstention(inquiry));
      },
      [&](const snapshot::History& history) { on_history(received->peer, history); });
}

void Snapshots::serve(const wire::Channel& back, const snapshot::Ask& ask, Instant now) {
  if (reads_waiting_ == kMaxReadsWaiting || setup_.port.free_at() > now + kBusyPort) return;
  struct Read {
    uint64_t total_bytes = 0;
    Bytes train;
    bool failed = false;
  };
  const auto read = std::make_shared<Read>();
  ++reads_waiting_;
  setup_.host.run(
      Host::Worker::archive,
      [&chain = setup_.chain, ask, read] {
        try {
          const std::optional<store::Snapshot> held = chain.snapshot();
          if (!held || snapshot::name_of(held->digest) != ask.snapshot) return;
          *read = {held->size,
                   chain.read_snapshot(ask.train * snapshot::kTrainBytes, snapshot::kTrainBytes)};
        } catch (const store::DiskError&) {
          read->failed = true;
        }
      },
      [this, back, ask, read](Instant done) {
        --reads_waiting_;
        if (read->failed) return;  // An answer would deny the snapshot. The peer asks again.
        wire::Channel channel = back;
        snapshot::answer(channel, ask, read->total_bytes, read->train);
        setup_.port.charge(std::popcount(ask.wanted) * wire::kMaxDatagram, done);
      });
}

// A block of a branch that has lost leads nowhere, though it is held. An asker is led up to damage
// that nobody mends, where other peers get their turn.
snapshot::History Snapshots::history_for(const snapshot::AskHistory& ask) const {
  const ledger::Anchor base = setup_.chain.base();
  const auto height_of = [&](const ledger::Hash& block) -> std::optional<ledger::Height> {
    if (block == base.header.hash()) return base.height;
    return setup_.chain.note(block) ? height_on_best_chain(block) : std::nullopt;
  };
  std::optional<ledger::Height> shared;
  for (const ledger::Hash& block : ask.blocks) shared = std::max(shared, height_of(block));
  const bool at_hole = shared && holes_.contains(*shared + 1);
  const std::optional<ledger::Height> snapshot = height_of(ask.snapshot);
  // A snapshot for the asker must be above all damage, and a relay with a validator makes none.
  ledger::Height start = base.height;
  if ((at_hole || ask.blocks.empty()) && !holes_.empty()) start = std::max(start, *holes_.rbegin());
  return {.nonce = ask.nonce,
          .continues = shared && !at_hole,
          .continues_snapshot = snapshot && holes_.upper_bound(*snapshot) == holes_.end(),
          .lowest_block = ask.blocks.empty() && setup_.config.validator ? UINT32_MAX : start + 1};
}

void Snapshots::on_history(wire::RelayId peer, const snapshot::History& answer) {
  if (answer.nonce != snapshot_name()) return history_.receive(peer, answer);
  if (past_.has_testified(peer)) offers_.receive(peer, answer);
}

void Snapshots::send(wire::RelayId peer, const snapshot::AskHistory& ask) const {
  for (wire::Channel& channel : setup_.peers.to(*setup_.config.roster->find(peer)))
    channel.send(ask);
}

void Snapshots::ask_for_offers(Instant now) {
  if (!history_.stranded() && !snapshot_spares_replay()) return offers_.keep_only({});
  offers_.keep_only(peers_ahead_);
  inquire(now);
  snapshot::AskHistory ask{.nonce = snapshot_name()};
  if (const auto* named = usable_snapshot()) ask.snapshot = named->anchor.header.hash();
  for (const wire::RelayId peer : peers_ahead_) send(peer, ask);
}

void Snapshots::ask_history(wire::RelayId peer, uint64_t nonce, uint32_t lowest_block) const {
  snapshot::AskHistory ask{.nonce = nonce};
  const ledger::Height next = setup_.chain.below_best(0).height + 1;
  ask.blocks.push_back(setup_.chain.below_best(next - std::min(next, lowest_block)).header.hash());
  ask.blocks.push_back(setup_.logic.value().last_held_of(peer));
  for (uint32_t depth = 0; ask.blocks.size() < ask.blocks.capacity(); depth = 2 * depth + 1) {
    ask.blocks.push_back(setup_.chain.below_best(depth).header.hash());
  }
  send(peer, ask);
}

bool Snapshots::says_it_lags(wire::RelayId peer, Instant now) const {
  const auto& relays = setup_.logic.value().overview().witnesses().relays();
  const auto news = relays.find(peer);
  return news != relays.end() && now < news->second.heard + overview::Witnesses::kBreak &&
         (news->second.vitals.behind || !news->second.vitals.advertising);
}

void Snapshots::observe(const slowpath::Report& report, Instant now) {
  holes_.clear();
  for (const ledger::Hash& block : damage_.observe(setup_.chain.damaged(), now)) {
    if (const auto height = height_on_best_chain(block)) holes_.insert(*height);
  }
  snapshot::HistoryCheck::Situation situation{.tip = report.tip};
  if (report.events.contains("accepted")) situation.accepted = report.events.at("accepted");
  awaited_peers_.clear();
  // The lowest tip stands for the network's, since anyone can claim a high one.
  const slowpath::Report::Peer* leader = nullptr;
  const auto rank = [&](const auto& peer) {
    return std::pair(says_it_lags(peer.id, now), peer.height);
  };
  for (const slowpath::Report::Peer& peer : report.peers) {
    if (!peer.heard) awaited_peers_.push_back(peer.id);
    if (!peer.heard || peer.work <= report.work) continue;
    situation.peers_ahead.push_back(peer.id);
    if (leader == nullptr || rank(peer) < rank(*leader)) leader = &peer;
  }
  if (is_owed_blocks() && leader != nullptr) due_work_ = std::max(due_work_, leader->work);
  const bool has_compared = report.advertising && report.incomplete_because.empty();
  set_owed(has_compared ? lacks_due_work() : is_owed_blocks(), now);
  peers_tip_ = leader != nullptr ? leader->height : 0;
  peers_ahead_ = situation.peers_ahead;
  const bool holds_nothing_to_retain =
      !keeps_every_block() && peers_tip_ >= uint64_t{report.height} + setup_.config.retain_blocks;
  if (holds_nothing_to_retain && !is_owed_blocks()) awaited_peers_.clear();
  const bool prunes = !keeps_every_block() && peers_tip_ > setup_.config.retain_blocks;
  first_retained_ = prunes ? peers_tip_ - setup_.config.retain_blocks + 1 : 1;
  holders_ = peers_ahead_;
  for (const slowpath::Report::Peer& peer : report.peers) {
    if (peer.height < first_retained_) std::erase(holders_, peer.id);
  }
  history_.observe(std::move(situation), now, std::bind_front(&Snapshots::ask_history, this));
  ask_for_offers(now);
}

void Snapshots::on_fetch_ended(Instant now) {
  using State = SnapshotFetch::State;
  const State state = fetch_->state();
  fetch_fault_ = fetch_->fault();
  const Duration rest = fetch_->has_heard() ? kLeastRest + 4 * (now - fetch_began_) : kAnswerTurn;
  fetch_.reset();
  if (!starting_) {
    replaced_chain_ = state == State::installed;
    fetch_at_ = now + rest;
    return;
  }
  const bool may_come = state == State::unanswered || (state == State::refused && fetch_was_early_);
  starting_ = may_come && !is_owed_blocks() && !sources().empty();
  if (!starting_ && !is_owed_blocks() && state != State::installed) {
    spdlog::warn("no peer gave the roster's snapshot, so the whole chain will be replayed");
  }
}

// The inquiries go on during the fetch, since they keep the peers from pruning what follows it.
void Snapshots::inquire(Instant now) {
  if (const std::optional<wire::Inquiry> inquiry = past_.question(now)) {
    for (SnapshotFetch::Source& source : sources()) source.channel.send(*inquiry);
  }
}

// No snapshot at or below its own tip can be used, even if that is on a branch that has lost.
ledger::Height Snapshots::highest_without_loss(const snapshot::Offers::Deepest& deepest) const {
  return std::max(
      {first_retained_ - 1, deepest.lowest_block - 1, setup_.chain.below_best(0).height + 1});
}

bool Snapshots::snapshot_spares_replay() const {
  const wire::RosterSnapshot* named = usable_snapshot();
  return is_owed_blocks() && named != nullptr && named->anchor.height < first_retained_;
}

bool Snapshots::snapshot_will_do() const {
  const wire::RosterSnapshot* named = usable_snapshot();
  if (named == nullptr || !offers_.continue_from(named->digest)) return false;
  const auto deepest = offers_.deepest(holders_);
  return snapshot_spares_replay() ||
         (deepest && (!is_owed_blocks() || named->anchor.height <= highest_without_loss(*deepest)));
}

Instant Snapshots::advance(Instant now) {
  if (starting_) inquire(now);
  if (!fetch_) {
    const bool stranded = history_.stranded() && awaited_peers_.empty();
    const bool needed = (stranded || snapshot_spares_replay()) && snapshot_will_do();
    if (!starting_ && !(needed && now >= fetch_at_)) return kNever;
    const wire::RosterSnapshot* wanted = usable_snapshot();
    starting_ &= wanted != nullptr;
    if (wanted == nullptr) return kNever;
    const size_t peers = setup_.config.roster->relays.size() - 1;
    if (starting_ && !past_.has_ended(peers, now)) return now + kAnswerTurn;
    std::error_code error;
    const uint64_t room = std::filesystem::space(setup_.config.data_dir, error).available;
    if (error) return now + kLeastRest;
    fetch_began_ = now;
    fetch_was_early_ = past_.awaits_a_holder(peers);
    fetch_.emplace(SnapshotFetch::Setup{setup_.chain, setup_.host, worker_, wanted->digest,
                                        wanted->anchor.work, room / kCopiesOfCoins, sources()});
  }
  const Instant next = fetch_->advance(now);
  if (fetch_->state() == SnapshotFetch::State::running) return next;
  on_fetch_ended(now);
  return now;
}

std::string Snapshots::progress() const {
  if (starting_ && !fetch_)
    return "it is asking its peers whether to start from the roster's coin snapshot";
  std::string fetching = fetch_ ? fetch_->progress() : "";
  const auto stranded = history_.stranded();
  const auto deepest = offers_.deepest(holders_);
  if (!stranded || !deepest) return fetching;
  const std::string cause = stranded->lowest_block <= setup_.chain.base().height + 1
                                ? "its oldest block is on a branch that has lost"
                                : fmt::format(
                                      "its peers have pruned the blocks that it needs, and keep "
                                      "only those from height {}",
                                      stranded->lowest_block);
  return fmt::format("{}: {}", cause, fetch_ ? fetching : remedy(*deepest));
}

std::string Snapshots::remedy(const snapshot::Offers::Deepest& deepest) const {
  if (setup_.config.validator) {
    return "copy the data directory of a relay with the same kind of validator";
  }
  const wire::RosterSnapshot* named = usable_snapshot();
  const bool helps = named != nullptr && offers_.continue_from(named->digest);
  if (!helps || (awaited_peers_.empty() && !snapshot_will_do())) {
    const ledger::Height height = highest_without_loss(deepest);
    const auto block = setup_.logic.value().header_at(height);
    const std::string how =
        deepest.lowest_block == UINT32_MAX
            ? "on a peer"
            : fmt::format(
                  "{} on relay {}; a higher one would skip blocks that it is to retain",
                  block ? "--block " + block->hex()
                        : fmt::format("--depth {}", peers_tip_ - std::min(peers_tip_, height)),
                  deepest.maker);
    return fmt::format(
        "name a recent snapshot in the roster (tessera-relay snapshot --update-roster {}) and "
        "reload",
        how);
  }
  if (awaited_peers_.empty()) {
    if (!fetch_fault_.empty()) return fetch_fault_;
    return "no peer gives the roster's snapshot; make it on one that has its block";
  }
  return fmt::format(
      "relay {} is not heard, and may have them; to go on from the snapshot, start or remove it",
      awaited_peers_.front());
}

store::Snapshot write_snapshot(store::Chain& chain, const std::optional<ledger::Hash>& block,
                               uint32_t depth) {
  if (block) return chain.write_snapshot(*block);
  const ledger::Anchor anchor = chain.below_best(depth);
  if (anchor.height == 0 || uint64_t{anchor.height} + depth != chain.below_best(0).height) {
    throw InputError("no block is held {} below the tip; choose a smaller --depth", depth);
  }
  return chain.write_snapshot(anchor.header.hash());
}

}  // namespace tessera::daemon
