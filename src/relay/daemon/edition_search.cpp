#include "daemon/edition_search.h"

#include "wire/dispatch.h"

namespace tessera::daemon {

void EditionSearch::reload() {
  fetch_ = {config_.roster, true};
  highest_asked_.clear();
}

void EditionSearch::overhear(const wire::Path& path, ByteView datagram, Instant now) {
  if (wire::type_of(datagram) != wire::AskRoster::kType) return;
  const std::optional<PeerChannels::Received> received = peers_.open(path, datagram, now);
  if (!received) return;
  wire::dispatch(received->sealed, [&](const wire::AskRoster& ask) {
    if (ask.part != wire::RosterPart::edition) return;
    uint32_t& highest = highest_asked_[received->peer];
    highest = std::max(highest, ask.serial);
    if (ask.serial > config_.roster->serial() + 1) ahead_at_[received->peer] = path;
  });
}

bool EditionSearch::knows_of_no_newer() const {
  return std::ranges::all_of(config_.roster->relays, [&](const wire::RosterRelay& peer) {
    const auto asked = highest_asked_.find(peer.id);
    return peer.id == config_.id ||
           (asked != highest_asked_.end() && asked->second <= config_.roster->serial() + 1);
  });
}

void EditionSearch::receive(const wire::Path& path, ByteView datagram, Instant now) {
  if (wire::type_of(datagram) != wire::RosterPiece::kType) return;
  const std::optional<PeerChannels::Received> received = peers_.open(path, datagram, now);
  std::optional<wire::Channel> back = received ? peers_.back(*received) : std::nullopt;
  if (!back) return;
  if (const auto asked = asked_at_.find(received->peer); asked != asked_at_.end())
    back->path = asked->second;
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
  asked_at_ = std::exchange(ahead_at_, {});
  for (const wire::RosterRelay& peer : config_.roster->relays) {
    for (wire::Channel& channel : peers_.to(peer)) {
      if (asked_at_.contains(peer.id)) channel.path = asked_at_.at(peer.id);
      fetch_.ask(peer.id, channel);
    }
  }
}

}  // namespace tessera::daemon
