// Takes offers of blocks from pools, nodes and peers, and passes whole blocks on to the peers.
//
// Work is checked before any memory is spent. Each offerer's body is collected apart from every
// other's, and nodes have a few places of their own, so neither a stalled nor an altered body can
// hold up a pool's. A body that is not its header's counts against the offerer, never the hash.
// places.h shares out the memory, and ration.h the work.
#pragma once

#include "slowpath/forecast/recent_transactions.h"
#include "slowpath/intake/cut_through.h"
#include "slowpath/intake/deep_forks.h"
#include "slowpath/intake/places.h"
#include "slowpath/intake/quarantine.h"
#include "slowpath/intake/ration.h"
#include "slowpath/intake/receipts.h"
#include "slowpath/intake/splits.h"
#include "wire/branch.h"

namespace tessera::slowpath {

class Intake {
 public:
  Intake(Context& context, Inventory& inventory, Mesh& mesh, Quarantine& quarantine,
         Receipts& receipts, transfer::Fetcher& fetcher, transfer::SendQueue& to_peers,
         const RecentTransactions& recent, const Splits& splits)
      : context_(context),
        inventory_(inventory),
        mesh_(mesh),
        quarantine_(quarantine),
        receipts_(receipts),
        fetcher_(fetcher),
        to_peers_(to_peers),
        recent_(recent),
        splits_(splits) {}

  void on_client_offer(const fastpath::Sender& sender, wire::Channel& channel,
                       const wire::Offer& offer, Instant now);
  void on_branch(const fastpath::Sender& sender, wire::Channel& channel,
                 const wire::BranchPage& page, Instant now);
  void on_peer_offer(const fastpath::Sender& sender, Peer& peer, const wire::PeerOffer& offer,
                     Instant now);
  void on_passed_offer(const fastpath::Sender& sender, Peer& peer, const wire::PassedOffer& offer,
                       Instant now);
  CutThrough& cut_through() { return cut_through_; }
  const DeepForks& deep_forks() const { return deep_forks_; }
  // Whether it has the block, or is getting it.
  bool has_heard_of(const ledger::Hash& block) const;
  // The peer has told what it holds.
  void on_holdings(const Peer& peer);
  void on_download_ended(const transfer::Fetcher::Job& job, Instant now);
  void on_small_block(uint32_t peer, const ledger::Hash& hash, const ledger::ParsedBlock& parsed,
                      Instant now);
  // One that came before its parent is passed on now.
  void on_accepted(Arrival& arrival, Instant now);
  // Whether its bytes come from a pool or from peers.
  bool is_from_member(const transfer::Fetcher::Job& job);

 private:
  struct Answer {
    wire::OfferStatus::State state;
    std::string reason;
  };
  struct Offerer {
    transfer::SourcePtr source;
    Party party;
    Instant proven_until = kLongAgo;  // by its last valid pass
    std::string name;
    Instant last_offer;
    uint64_t nonce = 0;  // of that
    Instant trial_ends = kLongAgo;
    Instant rest_until = kLongAgo;  // after a bad body
    wire::BlockInfo bad_info;
    ledger::BodyFault fault = ledger::BodyFault::none;
  };
  struct Forward {
    ledger::Hash block;
    wire::RelayId peer = 0;
    uint64_t job = 0;
  };
  using Unforwarded = std::pair<ledger::Hash, bool>;  // and whether it entered by this relay
  using OffererKey = std::pair<uint64_t, uint64_t>;   // its credential, and a hash of its address

  bool is_deferred_fork(const ledger::Header& header, const ledger::Hash& hash, const Party& party);
  // Nothing if the body should be fetched.
  std::optional<Answer> judge(const wire::BlockInfo& info, const ledger::Hash& hash,
                              const Party& party, std::string_view sender);
  std::string name_of(const fastpath::Sender& sender, const wire::Channel& channel) const;
  std::string peer_that_sent(const wire::BlockInfo& info, const ledger::Hash& hash) const;
  Answer collect(const fastpath::Sender& sender, const wire::Channel& channel,
                 const wire::Offer& offer, const ledger::Hash& hash, Instant now);
  Offerer& offerer_for(const fastpath::Sender& sender, const wire::Channel& channel, Instant now);
  Offerer* find_offerer(const transfer::SourcePtr& source);
  bool under_way(const transfer::SourcePtr& offerer, const wire::BlockInfo& info) const;
  bool is_stray(const wire::BlockInfo& info) const;
  Ration::Asker asker(const Party& party, const wire::BlockInfo& info,
                      const ledger::Hash& hash) const;
  Place place_of(const Offerer& offerer, const wire::BlockInfo& info,
                 const ledger::Hash& hash) const;
  bool find_place(Offerer& offerer, const wire::BlockInfo& info, const ledger::Hash& hash,
                  Instant now);
  bool may_start(Offerer& offerer, const wire::BlockInfo& info, const ledger::Hash& hash,
                 Instant now);
  transfer::RangeSet likely_lacking(const Arrival& arrival, Instant now) const;
  void forward(const Arrival& arrival, bool with_data, Instant now);
  void stop_forwarding(const ledger::Hash& block, const Peer& peer);

  Context& context_;
  Inventory& inventory_;
  Mesh& mesh_;
  Quarantine& quarantine_;
  Receipts& receipts_;
  transfer::Fetcher& fetcher_;
  transfer::SendQueue& to_peers_;
  const RecentTransactions& recent_;
  const Splits& splits_;
  std::map<OffererKey, Offerer> offerers_;
  boost::circular_buffer<std::pair<ledger::Hash, wire::RelayId>> peer_offers_{256};
  CutThrough cut_through_{context_, mesh_, fetcher_};
  DeepForks deep_forks_{inventory_};
  // An older one that still waits is dropped. Its peer fetches the block when it hears of the tip.
  boost::circular_buffer<Forward> forwards_{1024};
  boost::circular_buffer<Unforwarded> unforwarded_{256};
  Ration work_{context_.keyring.pass_key()};
};

}  // namespace tessera::slowpath
