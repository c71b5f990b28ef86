#include "daemon/twin_search.h"

#include "base/error.h"
#include "daemon/workers.h"
#include "net/udp.h"
#include "settings/ports.h"
#include "slowpath/mesh/peer_session.h"
#include "wire/dispatch.h"

namespace tessera::daemon {
namespace {

// A twin is found while it still listens for witnesses, and so before it signs.
constexpr Duration kAskPeriod = 500ms;
// By way of the peers it asks ever more rarely, down to this.
constexpr Duration kLongestPause = 10s;

// The answer is no larger than the question.
template <uint8_t Number>
struct TwinMessage {
  static constexpr wire::Type kType{Number};
  uint64_t nonce = 0;
  uint64_t home = 0;
  int64_t age_ms = 0;
  TESSERA_FIELDS(nonce, home, age_ms)
};
using AskTwin = TwinMessage<0x16>;
using Twin = TwinMessage<0x17>;
// Either of those, for a peer to send to the relay's address.
struct TwinDetour {
  static constexpr wire::Type kType{0x18};
  ByteView datagram;
  TESSERA_FIELDS(datagram)
};

// The data directory has a lock, so no two slow paths share this.
uint64_t home_of(const settings::RelayConfig& config) {
  const std::string place = read_text("/proc/sys/kernel/random/boot_id") +
                            weakly_canonical(config.data_dir / "").string();
  return wire::siphash({}, bytes_of_text(place));
}

uint64_t new_nonce() { return Reader(wire::SecretKey::random_seed()).get<uint64_t>(); }

wire::Session own_session(const settings::RelayConfig& config) {
  const wire::RosterRelay& self = *config.roster->find(config.id);
  return slowpath::session_to(
      self, *std::ranges::find(config.keys, self.keys.current, &wire::SecretKey::public_key));
}

// With no outbox yet.
std::vector<wire::Channel> ways_to_twins(const settings::RelayConfig& config,
                                         std::span<const wire::MeshSource> own) {
  const wire::RosterRelay& self = *config.roster->find(config.id);
  std::vector<wire::Channel> ways;
  if (config.awaits_key()) return ways;
  for (const wire::Path& path : wire::mesh_paths(own, self.mesh_addresses)) {
    if (std::ranges::count(own, path.remote, &wire::MeshSource::address) == 0)
      ways.push_back({.path = path, .session = own_session(config)});
  }
  return ways;
}

[[noreturn]] void refuse(const settings::RelayConfig& config, std::string_view twin) {
  throw InputError(
      "relay {} runs already at {}, and a key can have only one slow path. To give a relay further "
      "machines, run fronts on them: see `tessera-relay front` and docs/fronts.md",
      config.id, twin);
}

}  // namespace

TwinSearch::TwinSearch(const settings::RelayConfig& config, const PeerChannels& peers,
                       wire::Outbox& mesh, Instant started)
    : config_(config), peers_(peers), mesh_(mesh), started_(started), home_(home_of(config)) {}

bool TwinSearch::takes(ByteView datagram) {
  const std::optional<wire::Type> type = wire::type_of(datagram);
  return type == AskTwin::kType || type == Twin::kType || type == TwinDetour::kType;
}

void TwinSearch::send_by_peers(const auto& message) const {
  wire::DatagramBuffer buffer;
  const ByteView sealed =
      wire::Channel{.session = own_session(config_), .counter = static_cast<uint32_t>(new_nonce())}
          .seal(buffer, message);
  for (const wire::RosterRelay& peer : config_.roster->relays) {
    for (wire::Channel& channel : peers_.to(peer)) channel.send(TwinDetour{sealed});
  }
}

void TwinSearch::pass_back(const PeerChannels::Received& received, ByteView datagram) const {
  const std::optional<wire::Channel> back = peers_.back(received);
  if (back && takes(datagram)) mesh_.send(back->path, datagram);
}

void TwinSearch::receive(const wire::Path& path, ByteView datagram, Instant now) {
  const std::optional<PeerChannels::Received> received = peers_.open(path, datagram, now);
  if (!received || config_.awaits_key()) return;
  const wire::Sealed& sealed = received->sealed;
  if (received->peer != config_.id) {
    wire::dispatch(sealed,
                   [&](const TwinDetour& detour) { pass_back(*received, detour.datagram); });
    return;
  }
  const bool by_peer =
      std::ranges::any_of(config_.roster->relays, [&](const wire::RosterRelay& relay) {
        return relay.id != config_.id && std::ranges::count(relay.mesh_addresses, path.remote) > 0;
      });
  const int64_t age_ms = (now - started_) / 1ms;
  wire::dispatch(
      sealed,
      [&](const AskTwin& ask) {
        if (ask.home == home_) return;
        const Twin answer{ask.nonce, home_, age_ms};
        if (by_peer) {
          if (now < answer_peers_at_) return;
          answer_peers_at_ = now + kAskPeriod / 2;
          return send_by_peers(answer);
        }
        const std::optional<wire::Session> session = slowpath::answering_session(
            *config_.roster->find(config_.id), config_.keys, sealed.envelope.id);
        if (session) wire::Channel{&mesh_, path, *session}.send(answer);
      },
      [&](const Twin& twin) {
        if (twin.nonce != nonce_) return;
        const bool has_all = std::erase(maybe_own_, path.remote) > 0 && maybe_own_.empty();
        if (has_all || twin.age_ms > age_ms)
          refuse(config_, by_peer ? "another machine with its address" : to_string(path.remote));
      });
}

void TwinSearch::advance(Instant now) {
  if (now < ask_at_ || config_.awaits_key()) return;
  ask_at_ = now + kAskPeriod;
  nonce_ = new_nonce();
  for (wire::Channel& way : ways_to_twins(config_, config_.mesh_sources)) {
    way.outbox = &mesh_;
    way.send(AskTwin{nonce_, home_});
  }
  maybe_own_ = config_.roster->find(config_.id)->mesh_addresses;
  std::erase_if(maybe_own_, [&](const wire::Endpoint& address) {
    return wire::mesh_paths(config_.mesh_sources, {&address, 1}).empty();
  });
  if (now < ask_peers_at_) return;
  ask_peers_at_ = now + std::min((now - started_) / 4, kLongestPause);
  send_by_peers(AskTwin{nonce_, home_});
}

void refuse_twin(const settings::RelayConfig& config,
                 const std::vector<wire::Endpoint>& mesh_ports) {
  std::vector<wire::Channel> ways =
      ways_to_twins(config, settings::mesh_sources(config, mesh_ports));
  if (ways.empty()) return;
  const AskTwin ask{new_nonce(), home_of(config)};
  const std::array sockets{net::open_udp(false), net::open_udp(true)};
  net::UdpOutbox outbox({sockets[0].get(), sockets[1].get()});
  for (wire::Channel& way : ways) {
    way.outbox = &outbox;
    way.path = {way.path.remote, is_ipv4(way.path.remote)};
    way.send(ask);
  }
  outbox.flush();
  const auto take = [&](const wire::Endpoint& from, ByteView datagram, Instant /*arrived*/) {
    const std::optional<wire::Sealed> sealed = wire::Sealed::split(datagram);
    if (!sealed || !sealed->authentic(ways.front().session.secret)) return;
    wire::dispatch(*sealed, [&](const Twin& twin) {
      if (twin.nonce == ask.nonce) refuse(config, to_string(from));
    });
  };
  net::Receiver receiver;
  std::array watched{pollfd{sockets[0].get(), POLLIN}, pollfd{sockets[1].get(), POLLIN}};
  for (const Instant end = monotonic_now() + kAskPeriod; monotonic_now() < end;) {
    wait_until(end, watched);
    for (const pollfd& each : watched) {
      if (each.revents != 0) receiver.receive(each.fd, take);
    }
  }
}

}  // namespace tessera::daemon
