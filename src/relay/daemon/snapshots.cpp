#include "daemon/snapshots.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>

#include "base/error.h"
#include "wire/dispatch.h"

namespace tessera::daemon {
namespace {

// One download's whole window. Further questions are dropped, and asked again.
constexpr size_t kMaxReadsWaiting = 64;
// Blocks come first: nothing is served while the port is booked further ahead than this.
constexpr Duration kBusyPort = 20ms;
// After a failed fetch a stranded relay waits this long, and four times as long as that took.
constexpr Duration kLeastRest = 3s;

// Its coins are stored three times: as the snapshot, as the base and in the database.
constexpr uint64_t kCopiesOfCoins = 3;

}  // namespace

Snapshots::Snapshots(const Setup& setup)
    : setup_(setup),
      history_(uint64_t{std::random_device()()} << 32),
      starting_(usable_snapshot() != nullptr && setup.chain.below_best(0).height == 0),
      worker_("snapshots", store::kBackgroundNiceness, setup.mailbox) {}

const wire::RosterSnapshot* Snapshots::usable_snapshot() const {
  const std::optional<wire::RosterSnapshot>& named = setup_.config.roster->snapshot;
  const bool usable =
      named && !setup_.config.validator && named->anchor.work > setup_.chain.below_best(0).work;
  return usable ? &*named : nullptr;
}

bool Snapshots::takes(ByteView mesh_datagram) {
  const std::optional<wire::Type> type = wire::type_of(mesh_datagram);
  return type == snapshot::Ask::kType || type == snapshot::Piece::kType ||
         type == snapshot::AskHistory::kType || type == snapshot::History::kType;
}

std::optional<wire::Channel> Snapshots::channel_to(wire::RelayId peer,
                                                   const wire::Endpoint& address) const {
  const settings::RelayConfig& config = setup_.config;
  const wire::RosterRelay* listed = config.roster->find(peer);
  const auto local = std::ranges::find(config.mesh_sources, wire::is_ipv4(address), wire::is_ipv4);
  if (listed == nullptr || local == config.mesh_sources.end()) return std::nullopt;
  const wire::PublicKey& own = config.roster->find(config.id)->keys.current;
  const wire::SecretKey& key = *std::ranges::find(config.keys, own, &wire::SecretKey::public_key);
  return wire::Channel{
      .outbox = &setup_.mesh,
      .path = {address, static_cast<uint16_t>(local - config.mesh_sources.begin()),
               host_of(*local)},
      .session = wire::member_session(*key.agree(listed->keys.current), own, listed->keys.current),
      .counter = std::random_device()()};
}

// Only ever to a roster address, so that a replayed question cannot aim data at a stranger.
std::optional<wire::Channel> Snapshots::reply_channel(wire::RelayId peer,
                                                      const wire::Path& path) const {
  const wire::RosterRelay* asker = setup_.config.roster->find(peer);
  if (asker == nullptr) return std::nullopt;
  const std::vector<wire::Endpoint>& addresses = asker->mesh_addresses;
  auto address = std::ranges::find(addresses, path.remote);
  if (address == addresses.end()) {
    address = std::ranges::find(addresses, wire::is_ipv4(path.remote), wire::is_ipv4);
  }
  return address != addresses.end() ? channel_to(peer, *address) : std::nullopt;
}

std::vector<SnapshotFetch::Source> Snapshots::sources() const {
  std::vector<SnapshotFetch::Source> sources;
  for (const wire::RosterRelay& peer : setup_.config.roster->relays) {
    if (peer.id == setup_.config.id) continue;
    for (const wire::Endpoint& address : peer.mesh_addresses) {
      if (const auto channel = channel_to(peer.id, address)) sources.push_back({peer.id, *channel});
    }
  }
  return sources;
}

void Snapshots::receive(const wire::Path& path, ByteView datagram, Instant now) {
  const std::optional<wire::Sealed> sealed = wire::Sealed::split(datagram);
  const auto sender = sealed ? setup_.keyring.open(*sealed, path.remote, now) : std::nullopt;
  if (!sender || sender->kind != fastpath::Sender::Kind::peer) return;
  const auto peer = static_cast<wire::RelayId>(sender->member);
  wire::dispatch(
      *sealed, [&](const snapshot::Ask& ask) { serve(peer, path, ask, now); },
      [&](const snapshot::Piece& piece) {
        if (fetch_) fetch_->receive(peer, piece, now);
      },
      [&](const snapshot::AskHistory& ask) { answer(peer, path, ask); },
      [&](const snapshot::History& history) { history_.receive(peer, history); });
}

void Snapshots::serve(wire::RelayId peer, const wire::Path& path, const snapshot::Ask& ask,
                      Instant now) {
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
      [this, peer, path, ask, read](Instant done) {
        --reads_waiting_;
        if (read->failed) return;  // An answer would deny the snapshot. The peer asks again.
        std::optional<wire::Channel> channel = reply_channel(peer, path);
        if (!channel) return;
        snapshot::answer(*channel, ask, read->total_bytes, read->train);
        setup_.port.charge(std::popcount(ask.wanted) * wire::kMaxDatagram, done);
      });
}

void Snapshots::answer(wire::RelayId peer, const wire::Path& path,
                       const snapshot::AskHistory& ask) const {
  const ledger::Anchor base = setup_.chain.base();
  const auto continues = [&](const ledger::Hash& block) {
    return setup_.chain.note(block) || block == base.header.hash();
  };
  if (std::optional<wire::Channel> channel = reply_channel(peer, path)) {
    channel->send(snapshot::History{ask.nonce, std::ranges::any_of(ask.blocks, continues),
                                    continues(ask.snapshot), base.height + 1});
  }
}

void Snapshots::ask_history(wire::RelayId peer, uint64_t nonce) const {
  snapshot::AskHistory ask{.nonce = nonce};
  if (const auto* snapshot = usable_snapshot()) ask.snapshot = snapshot->anchor.header.hash();
  for (uint32_t depth = 0; ask.blocks.size() < ask.blocks.capacity(); depth = 2 * depth + 1) {
    ask.blocks.push_back(setup_.chain.below_best(depth).header.hash());
  }
  for (const wire::Endpoint& address : setup_.config.roster->find(peer)->mesh_addresses) {
    if (std::optional<wire::Channel> channel = channel_to(peer, address)) channel->send(ask);
  }
}

void Snapshots::observe(const slowpath::Report& report, Instant now) {
  snapshot::HistoryCheck::Situation situation{.tip = report.tip};
  if (const auto* snapshot = usable_snapshot()) situation.snapshot = snapshot->digest;
  for (const slowpath::Report::Peer& peer : report.peers) {
    if (peer.heard && peer.height > report.height) situation.peers_ahead.push_back(peer.id);
  }
  history_.observe(std::move(situation), now, std::bind_front(&Snapshots::ask_history, this));
}

void Snapshots::on_fetch_ended(Instant now) {
  using State = SnapshotFetch::State;
  const State state = fetch_->state();
  fetch_.reset();
  if (!starting_) {
    replaced_chain_ = state == State::installed;
    fetch_at_ = now + kLeastRest + 4 * (now - fetch_began_);
    return;
  }
  starting_ = state == State::unanswered && !sources().empty();
  if (!starting_ && state != State::installed) {
    spdlog::warn("no peer gave the roster's snapshot, so the whole chain will be replayed");
  }
}

Instant Snapshots::advance(Instant now) {
  if (!fetch_) {
    const auto stranded = history_.stranded();
    if (!starting_ && !(stranded && stranded->snapshot_helps && now >= fetch_at_)) return kNever;
    const wire::RosterSnapshot* wanted = usable_snapshot();
    starting_ &= wanted != nullptr;
    if (wanted == nullptr) return kNever;
    std::error_code error;
    const uint64_t room = std::filesystem::space(setup_.config.data_dir, error).available;
    if (error) return now + kLeastRest;
    fetch_began_ = now;
    fetch_.emplace(SnapshotFetch::Setup{setup_.chain, setup_.host, worker_, wanted->digest,
                                        room / kCopiesOfCoins, sources()});
  }
  const Instant next = fetch_->advance(now);
  if (fetch_->state() == SnapshotFetch::State::running) return next;
  on_fetch_ended(now);
  return now;
}

std::string Snapshots::progress() const {
  std::string fetching = fetch_ ? fetch_->progress() : "";
  const auto stranded = history_.stranded();
  if (!stranded) return fetching;
  const char* remedy =
      setup_.config.validator ? "copy the data directory of a relay with the same kind of validator"
      : stranded->snapshot_helps
          ? "no peer gives the roster's snapshot; make it on one that has its block"
          : "name a recent snapshot in the roster (tessera-relay snapshot --update-roster on a "
            "peer) and reload";
  return fmt::format(
      "its peers have pruned the blocks that it needs, and keep only those from "
      "height {}: {}",
      stranded->lowest_block, fetch_ ? fetching : remedy);
}

store::Snapshot write_snapshot(store::Chain& chain, const std::optional<ledger::Hash>& block,
                               uint32_t depth) {
  if (block) return chain.write_snapshot(*block);
  const ledger::Anchor anchor = chain.below_best(depth);
  if (anchor == chain.base()) {
    throw InputError("no block is held {} below the tip; choose a smaller --depth", depth);
  }
  return chain.write_snapshot(anchor.header.hash());
}

}  // namespace tessera::daemon
