#include "slowpath/mesh/roster_watch.h"

#include "slowpath/mesh/peer_session.h"

namespace tessera::slowpath {
namespace {

// If the host could not put a roster in force, as one without this relay.
constexpr Duration kRetryAfter = 10s;

// `way` is for a peer that is not heard.
void send_by(Peer& peer, const std::optional<wire::Path>& way,
             const std::function<void(wire::Channel&)>& send) {
  wire::Channel channel = peer.channel();
  if (way && !peer.heard()) channel.path = *way;
  send(channel);
  peer.channel().counter = channel.counter;
}

}  // namespace

void RosterWatch::reload() {
  fetch_ = {context_.identity.roster, true};
  retry_at_ = kNever;
  signed_addresses_.clear();
  for (const Bytes& edition : context_.roster().editions) {
    for (const wire::RosterRelay& relay : wire::Edition::parse(edition).value().relays()) {
      std::vector<wire::Endpoint>& known = signed_addresses_[relay.id];
      for (const wire::Endpoint& address : relay.mesh_addresses) {
        if (std::ranges::count(known, address) == 0) known.push_back(address);
      }
    }
  }
}

void RosterWatch::on_ask(Peer& peer, const wire::Path& from, const wire::AskRoster& ask) {
  const bool listed = std::ranges::count(signed_addresses_[peer.id], from.remote) > 0;
  send_by(peer, listed ? std::optional(from) : std::nullopt,
          [&](wire::Channel& channel) { transfer::send_roster(channel, context_.roster(), ask); });
  if (ask.serial > context_.roster().serial() + 1) ahead_at_[peer.id] = from;
}

void RosterWatch::on_piece(Peer& peer, const wire::RosterPiece& piece, Instant now) {
  send_by(peer, asked_at_[peer.id], [&](wire::Channel& channel) {
    if (fetch_.on_piece(peer.id, channel, piece)) hand_over(now);
  });
}

void RosterWatch::hand_over(Instant now) {
  const wire::RosterPtr roster = fetch_.take();
  if (!roster) return;
  retry_at_ = now + kRetryAfter;
  context_.host.on_roster(roster);
}

// The newer roster may be why a peer is not heard: it may list only another of this relay's keys,
// or have moved the peer.
void RosterWatch::ask(Peer& peer) {
  asked_at_[peer.id] = std::exchange(ahead_at_[peer.id], std::nullopt);
  const auto ask_with = [&](const wire::Session& session, const std::optional<wire::Path>& way) {
    send_by(peer, way, [&](wire::Channel& channel) {
      channel.session = session;
      fetch_.ask(peer.id, channel);
    });
  };
  if (peer.heard() || asked_at_[peer.id]) ask_with(peer.channel().session, asked_at_[peer.id]);
  if (peer.heard()) return;
  for (const wire::SecretKey& key : context_.identity.keys) {
    ask_with(session_to(*context_.roster().find(peer.id), key), std::nullopt);
  }
  // It may not have the edition that has moved it.
  for (const wire::Endpoint& former : signed_addresses_[peer.id]) {
    const auto alike = std::ranges::find(
        peer.paths, is_ipv4(former), [](const wire::Path& path) { return is_ipv4(path.remote); });
    if (alike == peer.paths.end() ||
        std::ranges::count(peer.paths, former, &wire::Path::remote) > 0)
      continue;
    wire::Path way = *alike;
    way.remote = former;
    ask_with(peer.channel().session, way);
  }
}

void RosterWatch::advance(Instant now) {
  if (now < ask_at_ || context_.roster().signers.keys.empty()) return;
  ask_at_ = now + wire::kPeerRosterAskPeriod;
  if (now >= retry_at_) reload();
  hand_over(now);
  for (auto& [id, peer] : mesh_.peers()) {
    if (!peer.paths.empty()) ask(peer);
  }
}

}  // namespace tessera::slowpath
