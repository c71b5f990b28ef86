#include "daemon/snapshots.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <random>
#include <ranges>

#include "base/error.h"

namespace tessera::daemon {
namespace {

using snapshot::Download;

// One download's whole window. Further questions are dropped, and asked again.
constexpr size_t kMaxReadsWaiting = 64;
// Blocks come first: nothing is served while the port is booked further ahead than this.
constexpr Duration kBusyPort = 20ms;

// A snapshot is held in memory beside the coin set that is made from it.
uint64_t largest_snapshot() {
  return static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE)) / 2;
}

}  // namespace

Snapshots::Snapshots(const Setup& setup) : setup_(setup) {
  const settings::RelayConfig& config = setup.config;
  if (config.roster->snapshot && !config.validator && setup.chain.base().height == 0 &&
      setup.chain.held().empty()) {
    wanted_ = config.roster->snapshot;
  }
}

bool Snapshots::takes(ByteView mesh_datagram) {
  const std::optional<wire::Type> type = wire::type_of(mesh_datagram);
  return type == snapshot::Ask::kType || type == snapshot::Piece::kType;
}

std::optional<wire::Channel> Snapshots::channel_to(const Source& source) const {
  const settings::RelayConfig& config = setup_.config;
  const wire::RosterRelay* peer = config.roster->find(source.relay);
  const auto local =
      std::ranges::find(config.mesh_sources, wire::is_ipv4(source.address), wire::is_ipv4);
  if (peer == nullptr || local == config.mesh_sources.end()) return std::nullopt;
  const wire::PublicKey& own = config.roster->find(config.id)->keys.current;
  const wire::SecretKey& key = *std::ranges::find(config.keys, own, &wire::SecretKey::public_key);
  return wire::Channel{
      .outbox = &setup_.mesh,
      .path = {source.address, static_cast<uint16_t>(local - config.mesh_sources.begin()),
               host_of(*local)},
      .session = wire::member_session(*key.agree(peer->keys.current), own, peer->keys.current),
      .counter = std::random_device()()};
}

void Snapshots::receive(const wire::Path& path, ByteView datagram, Instant now) {
  const std::optional<wire::Sealed> sealed = wire::Sealed::split(datagram);
  const auto sender = sealed ? setup_.keyring.open(*sealed, path.remote, now) : std::nullopt;
  if (!sender || sender->kind != fastpath::Sender::Kind::peer) return;
  const auto peer = static_cast<wire::RelayId>(sender->member);
  if (sealed->type() == snapshot::Ask::kType) {
    if (const auto ask = wire::parse<snapshot::Ask>(sealed->payload)) serve(peer, path, *ask, now);
  } else if (download_ && !installing_ && peer == source_.relay) {
    if (const auto piece = wire::parse<snapshot::Piece>(sealed->payload)) {
      download_->receive(*piece, now);
    }
  }
}

void Snapshots::serve(wire::RelayId peer, const wire::Path& path, const snapshot::Ask& ask,
                      Instant now) {
  const wire::RosterRelay* asker = setup_.config.roster->find(peer);
  if (!asker || reads_waiting_ == kMaxReadsWaiting || setup_.port.free_at() > now + kBusyPort)
    return;
  // Only ever to a roster address, so that a replayed question cannot aim data at a stranger.
  const std::vector<wire::Endpoint>& addresses = asker->mesh_addresses;
  auto address = std::ranges::find(addresses, path.remote);
  if (address == addresses.end()) {
    address = std::ranges::find(addresses, wire::is_ipv4(path.remote), wire::is_ipv4);
  }
  if (address == addresses.end()) return;

  struct Read {
    uint64_t total_bytes = 0;
    Bytes train;
  };
  const auto read = std::make_shared<Read>();
  ++reads_waiting_;
  setup_.host.run(
      Host::Worker::archive,
      [&chain = setup_.chain, ask, read] {
        const std::optional<store::Snapshot> held = chain.snapshot();
        if (!held || snapshot::name_of(held->digest) != ask.snapshot) return;
        *read = {held->size,
                 chain.read_snapshot(ask.train * snapshot::kTrainBytes, snapshot::kTrainBytes)};
      },
      [this, to = Source{peer, *address}, ask, read](Instant done) {
        --reads_waiting_;
        std::optional<wire::Channel> channel = channel_to(to);
        if (!channel) return;
        snapshot::answer(*channel, ask, read->total_bytes, read->train);
        setup_.port.charge(std::popcount(ask.wanted) * wire::kMaxDatagram, done);
      });
}

Instant Snapshots::advance(Instant now) {
  while (fetching() && !installing_) {
    if (download_) {
      const Instant next = download_->advance(now);
      if (download_->state() == Download::State::running) return next;
      if (download_->state() == Download::State::complete) {
        install();
        break;
      }
      refused_in_round_ |= download_->state() != Download::State::silent;
    }
    try_next_source(now);
  }
  return kNever;
}

void Snapshots::try_next_source(Instant now) {
  download_.reset();
  const wire::Roster& roster = *setup_.config.roster;
  if (untried_.empty() && !refused_in_round_) {
    for (const wire::RosterRelay& peer : roster.relays) {
      for (const wire::Endpoint& address : peer.mesh_addresses | std::views::reverse) {
        const Source source{peer.id, address};
        if (peer.id != setup_.config.id && channel_to(source)) untried_.push_back(source);
      }
    }
  }
  wanted_ = roster.snapshot;
  if (untried_.empty() || !wanted_) {
    spdlog::warn("no peer gave the roster's snapshot, so the whole chain will be replayed");
    wanted_.reset();
    return;
  }
  source_ = untried_.back();
  untried_.pop_back();
  if (const std::optional<wire::Channel> channel = channel_to(source_)) {
    download_.emplace(*channel, wanted_->digest, largest_snapshot(), now);
  }
}

void Snapshots::install() {
  installing_ = true;
  const auto sound = std::make_shared<bool>();
  setup_.host.run(
      Host::Worker::validation,
      [this, sound] {
        *sound = setup_.chain.start_from_snapshot(download_->bytes(), wanted_->digest);
      },
      [this, sound](Instant) {
        if (*sound) {
          spdlog::info("started at height {} from relay {}'s snapshot of {} bytes",
                       setup_.chain.base().height, source_.relay, download_->total_bytes());
          wanted_.reset();
        } else {
          spdlog::warn("relay {}'s snapshot does not have the roster's digest", source_.relay);
          refused_in_round_ = true;
        }
        installing_ = false;
        download_.reset();
      });
}

std::string Snapshots::progress() const {
  if (installing_) return "it is checking and storing the coin snapshot";
  if (!download_ || download_->total_bytes() == 0) {
    return "it is asking its peers for the roster's coin snapshot";
  }
  return fmt::format("it is fetching the coin snapshot from relay {}: {} of {} MB", source_.relay,
                     download_->bytes().size() / 1'000'000, download_->total_bytes() / 1'000'000);
}

store::Snapshot write_snapshot(store::Chain& chain, ledger::Hash block, uint32_t depth) {
  uint32_t descended = 0;
  // Parents come before their children, so one pass backwards meets every ancestor.
  const std::vector<store::HeldBlock> held = chain.held();
  for (const store::HeldBlock& candidate : held | std::views::reverse) {
    if (candidate.header.hash() != block) continue;
    if (descended++ == depth) return chain.write_snapshot(block);
    block = candidate.header.parent;
  }
  if (depth == 0) throw InputError("block {} is not held", block.hex());
  throw InputError("no block is held {} below the tip; choose a smaller --depth", depth);
}

}  // namespace tessera::daemon
