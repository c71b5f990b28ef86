// Finds the blocks that peers hold and do not announce, and tells when a relay that has started has
// them all, so that an operator may go on to the next.
//
// Tips and recent side blocks are announced. Anything else that one relay has and another lacks
// shows as a lasting difference of inventories: the recent headers are then read, and next all
// whose blocks both keep.
//
// A relay is complete once each peer that it hears has had the same inventory or been read in full,
// and it lacks no side block, and no header below its snapshot, that one of them may have. After a
// loss of data that goes for all blocks, and it waits for every peer that it has heard, however
// long, and across restarts. Otherwise it waits only while blocks or headers come, so a liar cannot
// keep it from being ready.
#pragma once

#include "slowpath/intake/quarantine.h"
#include "slowpath/mesh/kept_peers.h"
#include "slowpath/mesh/mesh.h"
#include "slowpath/mesh/older_chain.h"
#include "wire/chain_messages.h"

namespace tessera::slowpath {

class Audit {
 public:
  Audit(Context& context, const Inventory& inventory, const Mesh& mesh,
        const Quarantine& quarantine, transfer::Tracker& tracker)
      : context_(context),
        inventory_(inventory),
        mesh_(mesh),
        quarantine_(quarantine),
        tracker_(tracker) {}

  void on_holdings(Peer& peer, Instant now);
  void on_anchor(const Peer& peer, const wire::ChainAnchor& anchor);
  void on_header(const ledger::Entry& entry);
  void on_description(const Peer& peer, const wire::Description& description);
  // The heartbeats wake the slow path often enough for it.
  void advance(bool resynced, bool disk_trusted, const OlderChain& older, Instant now);

  // Empty once it has been complete.
  const std::string& incomplete_because() const { return incomplete_because_; }

 private:
  struct Comparison {
    // What the peer's inventory differs by, and how far that has been looked into.
    uint64_t difference = 0;
    uint64_t audited_difference = 0;
    std::optional<uint64_t> audited_laggard;  // The inventory of the one with less work, then.
    Instant audit_at = kNever;
    uint32_t audits = 0;
    Instant heard = kLongAgo;
    std::optional<ledger::Height> lowest_block;
    enum class Headers : uint8_t { unread, being_read, known } headers = Headers::unread;
  };

  bool complete() const { return incomplete_because_.empty(); }
  void scan(const Peer& peer, ledger::Height from);
  void scan_all(const Peer& peer, Comparison& comparison);
  uint64_t awaited_peers() const;
  size_t seek_blocks();
  std::string read_peers();

  Context& context_;
  const Inventory& inventory_;
  const Mesh& mesh_;
  const Quarantine& quarantine_;
  transfer::Tracker& tracker_;
  std::map<wire::RelayId, Comparison> comparisons_;  // of the peers that have been heard

  // These serve only until it is complete.
  std::string incomplete_because_ = "it has not compared its blocks with its peers'";
  std::vector<const ledger::Entry*> lacking_;
  std::map<const ledger::Entry*, uint64_t> denied_by_;
  KeptPeers refill_{context_.host, Host::Memo::refill};  // With its own bit, unless there is none.
  bool has_lost_data_ = refill_.contain(context_.identity.id);
  Instant last_progress_ = kNever;
  Instant look_at_ = kLongAgo;
};

}  // namespace tessera::slowpath
