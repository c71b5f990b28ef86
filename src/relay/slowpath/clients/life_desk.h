// Joins overview::Mining to the slow path. It takes the pools' signs and claims, passes them on to
// the peers, gets those that it has missed, and has the host keep the record.
//
// Each check of a signature is charged to the pool or peer that sent it. Only what has passed one
// goes on, so no pool can spend what a peer allows this relay.
#pragma once

#include "overview/miners_exchange.h"
#include "overview/overview.h"
#include "slowpath/intake/intake.h"
#include "slowpath/mesh/older_chain.h"

namespace tessera::slowpath {

class LifeDesk {
 public:
  LifeDesk(Context& context, Mesh& mesh, overview::Overview& overview, const Inventory& inventory,
           const OlderChain& older, const Intake& intake)
      : context_(context),
        mesh_(mesh),
        block_log_(overview.blocks()),
        mining_(overview.mining()),
        inventory_(inventory),
        older_(older),
        intake_(intake),
        has_record_(mining_.restore(context.host.kept(Host::Memo::miners))) {}

  // It sees every authentic datagram of a pool. True for a sign, which it has taken.
  bool from_pool(const wire::Sealed& sealed, const fastpath::Sender& sender, Instant now);
  // False for any message but its own.
  bool from_peer(Peer& peer, const wire::Sealed& sealed, const fastpath::Sender& sender,
                 Instant now);
  overview::Origin on_accepted(const ledger::Entry& entry);
  // `listens`: the relay advertises, and hears half of the roster. The overview must be restored.
  Instant advance(bool listens, Instant now);

 private:
  overview::Chain chain() const { return {inventory_.tree(), inventory_.tip(), older_.tree()}; }
  bool affords(const fastpath::Sender& sender, Duration cost, Instant now);
  // Nothing if the sender has had its ration.
  std::optional<bool> verify(wire::PoolMark pool, const wire::SignedLife& life,
                             const fastpath::Sender& sender, Instant now);
  overview::Claim claim_of(const ledger::Hash& block, wire::PoolMark pool,
                           overview::Claim::Proof proof) const;
  bool is_new_to_all(const ledger::Hash& block) const;
  void on_offer(const wire::Offer& offer, wire::PoolMark pool);
  // False unless it is true, and a claim unless it is news too.
  bool take(wire::PoolMark pool, const wire::SignedLife& life, const fastpath::Sender& sender,
            Instant now);
  void pass_on(wire::PoolMark pool, const wire::Alive& alive, Instant now);
  void tell(Peer& peer, const wire::Lives::Passed& sign, bool at_once, Instant now);
  void ask(Peer& peer, Instant now);
  void seed();
  void review(Instant now);
  void keep(Instant now);

  Context& context_;
  Mesh& mesh_;
  const overview::BlockLog& block_log_;
  overview::Mining& mining_;
  const Inventory& inventory_;
  const OlderChain& older_;
  const Intake& intake_;
  overview::MinersExchange exchange_{mining_};
  Ration checks_{{context_.seed, 0}};
  bool has_record_;

  std::map<std::pair<wire::PoolMark, wire::SiteMark>, Instant> passed_on_;  // lately
  std::map<wire::RelayId, wire::Lives> untold_;
  Instant tell_at_ = kNever;
  Instant review_at_ = kLongAgo;
  Instant listening_since_ = kNever;

  Rewriter writer_;
  uint64_t changes_kept_ = 0;
  Instant keep_at_ = kLongAgo;
};

}  // namespace tessera::slowpath
