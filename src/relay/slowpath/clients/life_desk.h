// Takes the pools' signs of life, and passes them on to the peers that a pool does not reach. After
// a start it asks the peers what they know of the pools.
#pragma once

#include "overview/miners_exchange.h"
#include "slowpath/mesh/mesh.h"

namespace tessera::slowpath {

class LifeDesk {
 public:
  LifeDesk(Context& context, Mesh& mesh, overview::Mining& mining)
      : context_(context), mesh_(mesh), mining_(mining) {
    reload();
  }

  void reload();
  // It sees every authentic datagram of a pool. True for a sign of life, which it has taken.
  bool from_pool(const wire::Sealed& sealed, const fastpath::Sender& sender, bool carried,
                 Instant now);
  void on_lives(const wire::Lives& lives, Instant now);
  void on_ask(Peer& peer, const overview::AskMiners& ask, Instant now) const;
  void on_miners(const Peer& peer, const overview::Miners& page, Instant now);
  // `listens`: the relay advertises, and hears half of the roster.
  Instant advance(bool listens, Instant now);

 private:
  struct Pool {
    const wire::RosterPool* listed = nullptr;
    Instant passed_on = kLongAgo;
  };

  void take(const Pool& pool, const wire::SignedLife& signed_life, overview::Mining::Way way,
            Instant now);
  void ask_peers(Instant now);
  void pass_on(Pool& pool, const wire::Alive& alive, Instant now);

  Context& context_;
  Mesh& mesh_;
  overview::Mining& mining_;
  overview::MinersExchange exchange_{mining_};
  wire::RosterPtr roster_;
  std::map<overview::PoolMark, Pool> pools_;
  std::map<wire::RelayId, wire::Lives> untold_;
  Instant tell_at_ = kNever;
  Instant review_at_ = kLongAgo;
  Instant listening_since_ = kNever;
};

}  // namespace tessera::slowpath
