// One attempt to start the chain from the roster's snapshot: it asks the peers in turn, stores the
// bytes as they come, and ends with the first that have the right digest.
#pragma once

#include "daemon/workers.h"
#include "slowpath/slow_path.h"
#include "snapshot/download.h"

namespace tessera::daemon {

class SnapshotFetch {
 public:
  enum class State : uint8_t {
    running,
    installed,
    refused,  // Some peer answered, and none gave the right bytes.
    unanswered,
  };
  struct Source {
    wire::RelayId relay = 0;
    wire::Channel channel;
  };
  // Everything referred to must outlive it.
  struct Setup {
    store::Chain& chain;
    slowpath::Host& host;
    Worker& worker;
    ledger::Hash digest;
    ledger::Work work;
    uint64_t most_bytes = 0;
    std::vector<Source> sources;
  };
  explicit SnapshotFetch(Setup setup) : setup_(std::move(setup)) {}

  void receive(wire::RelayId peer, const snapshot::Piece& piece, Instant now);
  Instant advance(Instant now);
  // It then ends as `refused`, unless the snapshot is already being installed.
  void abandon();

  // It may be destroyed once it has left `running`.
  State state() const { return state_; }
  // Whether any peer has answered, even one that then fell silent.
  bool has_heard() const { return heard_; }
  std::string progress() const;
  // What was wrong with the last snapshot that a peer had. Empty if none had one.
  const std::string& fault() const { return fault_; }

 private:
  void store(Bytes bytes);
  void install();
  void try_next_source(Instant now);
  void give_up_source(std::string_view why);

  Setup setup_;
  State state_ = State::running;
  size_t next_source_ = 0;
  wire::RelayId relay_ = 0;
  std::optional<snapshot::Download> download_;
  uint64_t stored_ = 0;
  bool busy_ = false;  // A worker has a job of its.
  bool heard_ = false;
  bool answered_ = false;
  std::string fault_;
};

}  // namespace tessera::daemon
