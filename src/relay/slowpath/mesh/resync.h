// The restart rule: when a relay may advertise a tip, so that it never announces less than before.
//
// After a start, a long pause, or a witness that contradicts its disk, it is silent until:
//   1. it has listened for a poll period at each front that has come, so that clients can show its
//      earlier announcements (that begins while the store opens: see early_witnesses.h);
//   2. every peer has answered a fresh inquiry; or its disk is trusted, and an advertising peer or
//      half of the roster has;
//   3. it holds at least the work of its floor, and of each answering peer's tip, unless that tip
//      proves invalid or cannot be fetched.
#pragma once

#include "slowpath/mesh/detours.h"
#include "slowpath/mesh/floor.h"
#include "slowpath/mesh/pruning_limit.h"
#include "slowpath/mesh/testimonies.h"

namespace tessera::slowpath {

class Resync {
 public:
  Resync(Context& context, const Inventory& inventory, Mesh& mesh, Detours& detours, Floor& floor,
         Instant now);

  bool done() const { return silent_because_.empty(); }
  const std::string& silent_because() const { return silent_because_; }

  void start_again(Instant now);
  // The relay has not run since then, which was too short for start_again(). That time counts
  // neither as listening nor against a peer.
  void on_stall(Instant since, Instant now);
  void on_witness(ByteView signed_announcement, Instant now);
  void on_inquiry(Peer& peer, const wire::Inquiry& inquiry, bool by_detour, Instant now);
  void on_testimony(const Peer& peer, const wire::Testimony& testimony, Instant now);
  // Its header or bytes have come, or it is being judged or has become held. That counts only if it
  // leads to more work than the relay had, since anyone can make up side blocks without end.
  void on_progress(const ledger::Entry& entry, Instant when);
  Instant advance(bool validating, Instant now);

 private:
  struct Answer {
    bool advertising = false;
    ledger::Work work;
    Instant arrived;
  };
  void inquire(Instant now);
  std::string obstacle(Instant now) const;
  bool may_get_more() const;
  std::string missing_answers() const;

  Context& context_;
  const Inventory& inventory_;
  Mesh& mesh_;
  Detours& detours_;
  Floor& floor_;
  Testimonies testimonies_;
  PruningLimit pruning_{context_, inventory_, mesh_};
  uint64_t nonce_ = 0;
  Instant started_;
  Instant listens_until_;
  Instant inquire_at_;
  Instant last_progress_;
  bool validating_ = false;
  std::map<wire::RelayId, Answer> answers_;
  std::string silent_because_;
};

}  // namespace tessera::slowpath
