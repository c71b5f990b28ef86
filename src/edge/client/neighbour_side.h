// Joins a client's neighbours to the rest of it: to its relays, its freshness and its submissions.
#pragma once

#include "client/chain/anchoring.h"
#include "client/chain/progress.h"
#include "client/freshness.h"
#include "client/lane_side.h"
#include "client/next_hops.h"
#include "client/roster_watch.h"
#include "client/submit/submitter.h"
#include "neighbours/neighbours.h"

namespace tessera::client {

// Whether it uses neighbours that the relays list, or only those that it was given.
bool finds_neighbours(const Options& options);

class NeighbourSide final : neighbours::Host {
 public:
  // All of them must outlive it.
  struct Parts {
    Context& context;
    std::deque<Contact>& contacts;
    const ledger::HeaderTree& tree;
    const Progress& progress;
    Freshness& freshness;
    transfer::Fetcher& fetcher;
    transfer::Tracker& tracker;
    Anchoring& anchoring;
    Uploads& uploads;
    Submitter& submitter;
    RosterWatch& roster_watch;
    LaneSide& lanes;
    Instant& review_at;  // of the client's polls and status
  };

  NeighbourSide(const Parts& parts, Instant now);

  // Whether neighbours know the address at which this came. Nothing of theirs may have an effect
  // at any other, or they could find it by trying.
  bool may_arrive_by(const wire::Path& path) const;

  // These return false for what they drop.
  bool at_serving_port(const wire::Path& path, ByteView datagram, Instant arrived);
  bool on_greeting(const wire::Path& path, ByteView payload, Instant arrived);
  bool from_neighbour(const wire::Sealed& sealed, Instant arrived);
  bool from_relay(wire::RelayId relay, const transfer::Source& source, const wire::Sealed& sealed,
                  Instant arrived);

  void add(const wire::Endpoint& address, Instant now) {
    neighbours_.neighbourhood().add(address, {}, now);
  }
  void on_announcement(const Contact& contact);
  void on_receipt(ByteView signed_receipt, Instant arrived);
  void on_block(const ledger::BlockPtr& block, const ledger::Entry& entry, Instant now);
  // A serving client needs its tip at hand, also after a restart, and what it is asked for.
  bool wants(const ledger::Entry& entry) const;

  // Call the first before the submitter advances, and the second after the downloads have.
  void rank_takers(Instant now);
  Instant advance(Instant now, WallTime wall);
  void review(uint64_t turn, Instant now) { neighbours_.review(turn, now); }

  neighbours::Neighbours& all() { return neighbours_; }
  const neighbours::Neighbours& all() const { return neighbours_; }
  // They need not answer.
  bool has_any() const { return !neighbours_.neighbourhood().members().empty(); }
  neighbours::RelaysTip relays_tip() const override;
  std::vector<NeighbourView> views() const;
  std::optional<ServingView> serving(Instant now) const;
  std::optional<uint32_t> hops(Instant now) const;
  // Some relay is reached by way of a neighbour that need not be heard, and none directly.
  bool one_way() const;
  // It hears at most a quarter of its neighbours. Those few are then all that many others have.
  bool is_islanded() const { return hears_at_most(0.25); }
  // A neighbour has lately passed on an attestation.
  bool has_chain(Instant now) const;
  // When the last question was sent that a relay has answered, by any way.
  Instant last_answered() const;
  // No relay has lately said that it misses another.
  bool mesh_is_whole(Instant now) const;
  bool lacks_a_block_for_long(Instant now) const;
  bool is_in_want(Instant now) const override;
  // That, or the receipts of a submitted block are overdue.
  bool way_fails(Instant now) const;
  // The neighbours that are to be tried as carriers. None while a relay or a chain serves.
  std::vector<wire::Path> carriers(Instant now) const;
  const NextHops& next_hops() const { return next_hops_; }
  void save(Memory& memory) const;

 private:
  class NeighbourTaker;
  struct SignedTip {
    ledger::Header header;
    ledger::Work work;
  };

  void on_status(neighbours::Neighbour& neighbour, const wire::RequestStatus& status, Instant now);
  std::vector<neighbours::RelayPath> relay_paths(Instant now) const override;
  void ask_at_leisure(const neighbours::RelayPath& path, uint64_t nonce, Instant now) override;
  std::optional<neighbours::Hop> hop_toward(const wire::CarriedHead& head,
                                            const wire::Endpoint& sender, Instant now) override;
  wire::Ways ways() const override { return next_hops_.ways(); }
  std::vector<wire::Path> neighbour_paths(bool answering) const override;
  Instant direct_until() const override;
  bool upload_stalled(Instant now) const override { return parts_.submitter.stalled(now); }
  const ledger::Entry& tip() const override { return parts_.progress.tip(); }
  const wire::Certificate& certificate() const override { return parts_.anchoring.certificate(); }
  bool lacks(const ledger::Entry& entry) const override { return parts_.progress.lacks(entry); }
  bool is_done_with(const ledger::Entry& entry) const override;
  neighbours::Reach reach() const override;
  void on_forwarded(const wire::Announcement& announcement, Instant now) override;
  void on_attested(const wire::Attestation& attestation, Instant asked, Instant now) override;
  void carry(const transfer::PreparedBlockPtr& block, BranchPtr branch, Instant now) override;
  void stop_carrying(const ledger::Hash& block) override { parts_.submitter.stop_carrying(block); }
  bool has_handed_on(const ledger::Hash& block) const override {
    return parts_.submitter.has_handed_on(block);
  }
  bool may_yet_be_taken(const ledger::Hash& block, Instant now) const override {
    return parts_.submitter.may_yet_be_taken(block, now);
  }
  std::optional<transfer::LowestBlock> lowest_block() override {
    return parts_.anchoring.dated_lowest_block();
  }
  void reach_back(std::optional<ledger::Height> height) override {
    parts_.anchoring.reach_back_for_others(height.value_or(UINT32_MAX));
  }

  bool hears_at_most(double share) const;
  bool tip_is_out_of_reach(Instant now) const;
  size_t index_of(wire::RelayId relay) const;

  Parts parts_;
  std::vector<wire::Endpoint> locals_;  // without the serving port
  neighbours::Neighbours neighbours_;
  NextHops next_hops_{parts_.contacts, neighbours_, parts_.review_at};
  std::vector<std::shared_ptr<NeighbourTaker>> takers_;
  std::map<wire::RelayId, ledger::Work> forwarded_work_;
  Instant loser_sought_since_ = kNever;        // with no relay in reach, and no block coming
  std::optional<SignedTip> last_passed_down_;  // in an attestation or an announcement
  uint64_t changes_reported_ = 0;
};

}  // namespace tessera::client
