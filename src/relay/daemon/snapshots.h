// Coin snapshots in a running relay: making one, serving it to peers, and starting from one.
//
// Nothing below a snapshot is ever fetched, so a relay that is to keep every block uses one only
// when it is stranded (see history_check.h) and hears every peer. Its slow path must then start
// again.
//
// A relay that prunes does the same, but waits for peers that it does not hear only while it is
// owed blocks, or if it would give up blocks that it is to retain. If it is new, by its own disks
// and by its peers' word, it asks for the snapshot before its slow path starts. If some answer and
// none has the right bytes, it replays the chain instead. While none that runs answers it keeps
// asking.
//
// A relay is *owed* blocks once it has less work than its id has ever held, which its floor and
// every peer record (slowpath/mesh/testimonies.h). How it lost them does not matter. That lasts,
// across restarts, until it has caught up with its peers. Meanwhile it takes no snapshot, even when
// it is stranded, that skips a block which it is to retain and which a deeper snapshot would bring
// back.
#pragma once

#include <set>

#include "daemon/host.h"
#include "daemon/peer_channels.h"
#include "daemon/snapshot_fetch.h"
#include "slowpath/mesh/kept_peers.h"
#include "snapshot/history_check.h"
#include "snapshot/lasting_damage.h"
#include "snapshot/offers.h"
#include "snapshot/past_check.h"

namespace tessera::daemon {

class Snapshots {
 public:
  // Everything referred to must outlive it. `config` may be replaced by a reload.
  struct Setup {
    const settings::RelayConfig& config;
    store::Chain& chain;
    const PeerChannels& peers;
    transfer::Pacer& port;
    slowpath::Host& host;
    Mailbox& mailbox;
    const std::optional<slowpath::SlowPath>& logic;
  };
  explicit Snapshots(const Setup& setup);

  // Of every datagram from the mesh.
  void overhear(const wire::Path& path, ByteView datagram, Instant now);
  bool takes(ByteView mesh_datagram) const;
  void receive(const wire::Path& path, ByteView datagram, Instant now);
  // Of the running slow path, a few times a second.
  void observe(const slowpath::Report& report, Instant now);
  Instant advance(Instant now);

  // The slow path must not start yet.
  bool starting() const { return starting_; }
  // The chain under the running slow path was replaced.
  bool replaced_chain() const { return replaced_chain_; }
  // Why the relay is starting or stranded, if it is.
  std::string progress() const;

  // Runs a job beside validation, behind all that is urgent. It is for write_snapshot().
  void in_background(std::function<void()> job) {
    worker_.run(std::move(job), [](Instant) {});
  }

 private:
  bool keeps_every_block() const { return setup_.config.retain_blocks == 0; }
  std::vector<SnapshotFetch::Source> sources() const;
  void serve(const wire::Channel& back, const snapshot::Ask& ask, Instant now);
  snapshot::History history_for(const snapshot::AskHistory& ask) const;
  std::string remedy(const snapshot::Offers::Deepest& deepest) const;
  std::optional<ledger::Height> height_on_best_chain(const ledger::Hash& block) const {
    return setup_.logic ? setup_.logic->height_on_best_chain(block) : std::nullopt;
  }
  void on_history(wire::RelayId peer, const snapshot::History& answer);
  void ask_history(wire::RelayId peer, uint64_t nonce, uint32_t lowest_block) const;
  void ask_for_offers(Instant now);
  void send(wire::RelayId peer, const snapshot::AskHistory& ask) const;
  const wire::RosterSnapshot* usable_snapshot() const;
  uint64_t snapshot_name() const;
  void inquire(Instant now);
  bool lacks_due_work() const { return due_work_ > setup_.chain.below_best(0).work; }
  bool is_owed_blocks() const { return owed_.contain(setup_.config.id) || lacks_due_work(); }
  void set_owed(bool owed, Instant now) { owed_.set(uint64_t{owed} << setup_.config.id, now); }
  bool says_it_lags(wire::RelayId peer, Instant now) const;
  ledger::Height highest_without_loss(const snapshot::Offers::Deepest& deepest) const;
  bool snapshot_spares_replay() const;
  bool snapshot_will_do() const;
  void on_fetch_ended(Instant now);

  Setup setup_;
  size_t reads_waiting_ = 0;
  snapshot::HistoryCheck history_;
  snapshot::Offers offers_;
  snapshot::PastCheck past_;
  snapshot::LastingDamage damage_;
  std::set<ledger::Height> holes_;  // On the best chain.
  std::vector<wire::RelayId> awaited_peers_;
  std::vector<wire::RelayId> peers_ahead_;
  std::vector<wire::RelayId> holders_;  // Those of them that have reached first_retained_.
  ledger::Work due_work_;               // Its id's most, or its peers' while it is owed blocks.
  slowpath::KeptPeers owed_{setup_.host, slowpath::Host::Memo::owed};  // Itself, or nobody.
  ledger::Height peers_tip_ = 0;
  ledger::Height first_retained_ = 1;  // by the peers' tips
  bool starting_;
  bool replaced_chain_ = false;
  std::optional<SnapshotFetch> fetch_;
  std::string fetch_fault_;
  Instant fetch_began_;
  bool fetch_was_early_ = false;  // No peer that could have the snapshot had answered.
  Instant fetch_at_ = kLongAgo;
  Worker worker_;
};

// Makes the snapshot at the block `depth` below the best, or else at `block`. Blocks.
store::Snapshot write_snapshot(store::Chain& chain, const std::optional<ledger::Hash>& block,
                               uint32_t depth);

}  // namespace tessera::daemon
