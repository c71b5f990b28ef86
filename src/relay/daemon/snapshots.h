// Coin snapshots in a running relay: making one, serving it to peers, and starting from one.
//
// A relay that holds no block, and whose roster names a snapshot, asks its peers for it in turn
// before its slow path starts. If some answer and none has the right bytes, it replays the chain
// instead. While none answers it keeps asking.
#pragma once

#include "daemon/host.h"
#include "snapshot/download.h"

namespace tessera::daemon {

class Snapshots {
 public:
  // Everything referred to must outlive it. `config` may be replaced by a reload.
  struct Setup {
    const settings::RelayConfig& config;
    store::Chain& chain;
    const fastpath::Keyring& keyring;
    transfer::Pacer& port;
    wire::Outbox& mesh;
    slowpath::Host& host;
  };
  explicit Snapshots(const Setup& setup);

  static bool takes(ByteView mesh_datagram);
  void receive(const wire::Path& path, ByteView datagram, Instant now);
  Instant advance(Instant now);

  // While this is true, the chain may yet be replaced.
  bool fetching() const { return wanted_.has_value(); }
  std::string progress() const;

 private:
  struct Source {
    wire::RelayId relay = 0;
    wire::Endpoint address{};
  };
  std::optional<wire::Channel> channel_to(const Source& source) const;
  void serve(wire::RelayId peer, const wire::Path& path, const snapshot::Ask& ask, Instant now);
  void try_next_source(Instant now);
  void install();

  Setup setup_;
  size_t reads_waiting_ = 0;

  std::optional<wire::RosterSnapshot> wanted_;
  std::vector<Source> untried_;  // In this round.
  bool refused_in_round_ = false;
  Source source_;
  std::optional<snapshot::Download> download_;
  bool installing_ = false;
};

// Makes the snapshot at the block `depth` below `block`. Blocks; for the validation worker.
store::Snapshot write_snapshot(store::Chain& chain, ledger::Hash block, uint32_t depth);

}  // namespace tessera::daemon
