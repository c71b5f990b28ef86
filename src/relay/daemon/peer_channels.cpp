#include "daemon/peer_channels.h"

#include <algorithm>
#include <random>

#include "slowpath/mesh/peer_session.h"

namespace tessera::daemon {

std::optional<PeerChannels::Received> PeerChannels::open(const wire::Path& path, ByteView datagram,
                                                         Instant now) const {
  const std::optional<wire::Sealed> sealed = wire::Sealed::split(datagram);
  const auto sender = sealed ? keyring_.open(*sealed, path.remote, now) : std::nullopt;
  if (!sender || sender->kind != fastpath::Sender::Kind::peer) return std::nullopt;
  return Received{*sealed, static_cast<wire::RelayId>(sender->member), path};
}

wire::Channel PeerChannels::channel(const wire::Path& path, const wire::Session& session) const {
  return {.outbox = &mesh_, .path = path, .session = session, .counter = std::random_device()()};
}

std::vector<wire::Channel> PeerChannels::to(const wire::RosterRelay& peer) const {
  std::vector<wire::Channel> channels;
  if (peer.id == config_.id) return channels;
  for (const wire::SecretKey& key : config_.keys) {
    const wire::Session session = slowpath::session_to(peer, key);
    for (const wire::Path& path : wire::mesh_paths(config_.mesh_sources, peer.mesh_addresses))
      channels.push_back(channel(path, session));
  }
  return channels;
}

std::optional<wire::Channel> PeerChannels::back(const Received& question) const {
  const wire::RosterRelay* asker = config_.roster->find(question.peer);
  if (asker == nullptr) return std::nullopt;
  const std::vector<wire::Endpoint>& addresses = asker->mesh_addresses;
  auto address = std::ranges::find(addresses, question.path.remote);
  if (address == addresses.end()) {
    address = std::ranges::find(addresses, wire::is_ipv4(question.path.remote), wire::is_ipv4);
  }
  const auto session =
      slowpath::answering_session(*asker, config_.keys, question.sealed.envelope.id);
  if (address == addresses.end() || !session) return std::nullopt;
  return channel({*address, question.path.local, question.path.source}, *session);
}

}  // namespace tessera::daemon
