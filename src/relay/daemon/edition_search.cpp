#include "daemon/edition_search.h"

#include "wire/dispatch.h"

namespace tessera::daemon {

void EditionSearch::receive(const wire::Path& path, ByteView datagram, Instant now) {
  if (wire::type_of(datagram) != wire::RosterPiece::kType) return;
  const std::optional<PeerChannels::Received> received = peers_.open(path, datagram, now);
  std::optional<wire::Channel> back = received ? peers_.back(*received) : std::nullopt;
  if (!back) return;
  wire::dispatch(received->sealed, [&](const wire::RosterPiece& piece) {
    if (fetch_.on_piece(received->peer, *back, piece)) hand_over();
  });
}

void EditionSearch::hand_over() {
  if (const wire::RosterPtr roster = fetch_.take()) host_.on_roster(roster);
}

void EditionSearch::advance(Instant now) {
  if (now < ask_at_ || config_.roster->signers.keys.empty()) return;
  ask_at_ = now + wire::kPeerRosterAskPeriod;
  hand_over();
  for (const wire::RosterRelay& peer : config_.roster->relays) {
    for (wire::Channel& channel : peers_.to(peer)) fetch_.ask(peer.id, channel);
  }
}

}  // namespace tessera::daemon
