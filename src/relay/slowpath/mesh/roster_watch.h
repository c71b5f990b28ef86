// Asks the peers for a newer signed roster, and gives it to the host. Gives a peer that asks the
// newer editions, also at an address that only an older one lists: they may be what moves it.
//
// A peer whose own question shows that it has a newer edition is asked wherever that came from,
// since the edition may have moved it. That is one question a second, for one of the same size.
#pragma once

#include "slowpath/mesh/mesh.h"
#include "transfer/roster_exchange.h"

namespace tessera::slowpath {

class RosterWatch {
 public:
  RosterWatch(Context& context, Mesh& mesh) : context_(context), mesh_(mesh) { reload(); }

  void reload();
  // `from` is the way by which the question came.
  void on_ask(Peer& peer, const wire::Path& from, const wire::AskRoster& ask);
  void on_piece(Peer& peer, const wire::RosterPiece& piece, Instant now);
  // The heartbeats wake the slow path often enough for it.
  void advance(Instant now);

 private:
  void hand_over(Instant now);
  void ask(Peer& peer);

  Context& context_;
  Mesh& mesh_;
  transfer::RosterFetch fetch_{context_.identity.roster, true};
  std::map<wire::RelayId, std::vector<wire::Endpoint>> signed_addresses_;
  std::map<wire::RelayId, std::optional<wire::Path>> ahead_at_;  // since the last round
  std::map<wire::RelayId, std::optional<wire::Path>> asked_at_;  // in that round
  Instant ask_at_ = kLongAgo;
  Instant retry_at_ = kNever;
};

}  // namespace tessera::slowpath
