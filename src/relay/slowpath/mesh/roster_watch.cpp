#include "slowpath/mesh/roster_watch.h"

#include "slowpath/mesh/peer_session.h"

namespace tessera::slowpath {
namespace {

// If the host could not put a roster in force, as one without this relay.
constexpr Duration kRetryAfter = 10s;

}  // namespace

void RosterWatch::reload() {
  fetch_ = {context_.identity.roster, true};
  retry_at_ = kNever;
  signed_addresses_.clear();
  for (const Bytes& edition : context_.roster().editions) {
    for (const wire::RosterRelay& relay : wire::Edition::parse(edition).value().relays()) {
      std::ranges::copy(relay.mesh_addresses, std::back_inserter(signed_addresses_[relay.id]));
    }
  }
}

void RosterWatch::on_ask(Peer& peer, const wire::Path& from, const wire::AskRoster& ask) {
  wire::Channel& channel = peer.channel();
  const wire::Path in_use = channel.path;
  if (!peer.heard() && std::ranges::count(signed_addresses_[peer.id], from.remote) > 0) {
    channel.path = from;
  }
  transfer::send_roster(channel, context_.roster(), ask);
  channel.path = in_use;
}

void RosterWatch::on_piece(Peer& peer, const wire::RosterPiece& piece, Instant now) {
  if (fetch_.on_piece(peer.id, peer.channel(), piece)) hand_over(now);
}

void RosterWatch::hand_over(Instant now) {
  const wire::RosterPtr roster = fetch_.take();
  if (!roster) return;
  retry_at_ = now + kRetryAfter;
  context_.host.on_roster(roster);
}

// The newer roster may be why a peer is not heard: it may list only another of this relay's keys.
void RosterWatch::ask(Peer& peer) {
  if (peer.heard()) return fetch_.ask(peer.id, peer.channel());
  for (const wire::SecretKey& key : context_.identity.keys) {
    wire::Channel channel = peer.channel();
    channel.session = session_to(*context_.roster().find(peer.id), key);
    fetch_.ask(peer.id, channel);
    peer.channel().counter = channel.counter;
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
