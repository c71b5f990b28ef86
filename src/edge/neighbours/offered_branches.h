// The headers that a serving port has been offered. No relay need have announced a block's parent:
// a branch comes faster than that, a relay may withhold a race's loser until it sees a child, and
// it takes a deep fork only once the headers show more work.
//
// 1. A header is kept if it obeys the rules after a parent in the client's tree, or here.
// 2. Its body is worth fetching if its branch leaves the chain within the fork window, or has more
//    work than the tip.
// 3. The relays must be shown a deeper one of these before they take any of it. So its offers are
//    passed up ahead of the bodies, 200 a second. It has cost more work than the chain itself.
// 4. A branch of more blocks than its submitter can have under way comes ahead in pages, and is
//    shown on in the same way once it has more work than the tip.
// 5. The relays in reach may lack a deep branch that others have stood for. They are shown it from
//    the tree and the offers. If those have too little work, the offerer is asked for pages.
//
// Both kinds have Places: 2,048 offers, and 16 branches of 20,160 headers. They stay outside the
// tree, in which a header means that a relay has stood for it.
#pragma once

#include "neighbours/places.h"
#include "neighbours/setup.h"
#include "transfer/serve/pacer.h"
#include "wire/branch.h"

namespace tessera::neighbours {

// Repeats an offer toward the relays.
using PassUp = std::function<void(const wire::Offer&, Instant now)>;

class OfferedBranches {
 public:
  struct Offered {
    wire::Channel channel;
    ledger::Hash hash;
    wire::Offer offer;
    ledger::Anchor anchor;
    ledger::Hash base;               // its nearest ancestor in the tree, when it was first offered
    bool deep = false;               // Its branch leaves the chain below the fork window.
    bool worth_fetching = false;     // by rule 2
    bool placed = false;             // It has had a place or is saved, so its children may follow.
    bool came = false;               // It has been whole here.
    Instant waits_until = kLongAgo;  // for a place
    Instant handed_on = kLongAgo;    // when the next hop or a relay was last known to have it
    uint32_t unasked_fetches = 0;    // of its body, since a submitter last asked for receipts
  };

  explicit OfferedBranches(const Setup& setup) : setup_(setup) {}

  // Null if it breaks rule 1. The result lasts until the next offer.
  Offered* on_offer(const wire::Channel& channel, const wire::Offer& offer, Instant now,
                    WallTime wall);
  // Returns how many of its first headers are now known.
  uint8_t on_page(const wire::Channel& channel, const wire::BranchPage& page, WallTime wall);
  // A branch with this header in it that the relays must be shown. Null if none is known.
  BranchPtr branch_of(const ledger::Header& header);
  // Two relays in reach have the block, and so its ancestors.
  void on_saved(const ledger::Hash& hash, Instant now);
  Offered* find(const ledger::Hash& hash);
  // A relay has stood for it, and those in reach are not known to lack it.
  bool may_be_held(const ledger::Hash& hash) const;
  // Nor may they be on another branch.
  bool is_signed(const ledger::Hash& hash) const;
  // By rule 5.
  bool needs_pages(const ledger::Hash& hash);
  // It is worth fetching, and its parent is known or on its way. It must not take the place of
  // an ancestor that the relays have lost.
  bool has_turn(const Offered& offered, Instant now);
  // A block from that offerer has never come, has its turn, and waits for a place.
  bool one_waits(const wire::Path& offerer, Instant now);
  Instant advance(const PassUp& pass_up, Instant now);

  // The oldest first.
  auto begin() { return offered_.begin(); }
  auto end() { return offered_.end(); }

 private:
  struct Paged {
    wire::Channel channel;
    std::vector<ledger::Header> headers;
    ledger::Anchor end;
    BranchPtr copy{};
  };

  bool follows_a_waiting_refill(const Offered& offered, Instant now) const;
  bool is_saved(const ledger::Entry& entry) const;
  bool may_be_deferred(const ledger::Entry& entry) const;
  bool builds_on(const Offered& offered, const ledger::Entry& entry) const;
  std::optional<ledger::Hash> better_end_of(const ledger::Entry& entry) const;
  BranchPtr join(const ledger::Entry& entry, const ledger::Hash& end);
  Paged* better_branch_of(const ledger::Header& header);
  Paged* begin_pages(const wire::Channel& channel, ledger::Hash parent);
  void show_branch(Offered& end, Instant now);

  const Setup& setup_;
  Places<Offered> offered_{2048};
  Places<Paged> paged_{16};
  ledger::Hash saved_;  // the highest block of the tree that was lately saved
  Instant saved_at_ = kLongAgo;
  std::weak_ptr<BranchPtr::element_type> joined_;
  std::vector<wire::BlockInfo> unshown_;  // by rule 3, the highest first
  transfer::Pacer shown_{200};
};

}  // namespace tessera::neighbours
