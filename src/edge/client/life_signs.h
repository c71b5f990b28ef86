// A pool's signs: which block it mines on, and which it has mined. wire/survey.h has the messages.
//
// 1. It mines on what its host names. Otherwise that is its tip, once it has all below that, or its
//    own block while that has as much work.
// 2. It has no timer. Once a beat, a sign rides on the poll that goes straight to a relay. The
// first two relays
//    to get it pass it on to those that are out of reach.
// 3. With no relay in reach, a sign goes at each review by the way in use, and by another in turn,
//    since any one relay or neighbour may drop it.
// 4. A block's first offers keep its place at the relays, so its claim waits until one of them has
//    the block, and goes to that and another. A neighbour offers a block in its own name, so there
//    the claim goes ahead, unless a relay has answered.
#pragma once

#include <boost/circular_buffer.hpp>

#include "client/neighbour_side.h"

namespace tessera::client {

class LifeSigns {
 public:
  LifeSigns(Context& context, const std::deque<Contact>& contacts, const NeighbourSide& neighbours,
            const ledger::HeaderTree& tree, const Progress& progress)
      : context_(context),
        contacts_(contacts),
        neighbours_(neighbours),
        tree_(tree),
        progress_(progress),
        counter_(Reader(ledger::sha256({context.options.randomness, bytes_of_text("run")}).bytes)
                     .get<uint32_t>()) {}

  void mine_on(const ledger::Hash& block) { named_ = block; }
  void on_submitting(const ledger::Header& header, wire::Claim claim);
  // It may have been submitted as Claim::unknown.
  void on_claimed(const ledger::Hash& block, Instant now);
  void before_deposit(const ledger::Hash& block, const wire::Path& neighbour);
  void on_delivered(const ledger::Hash& block, wire::RelayId to, Instant now);
  void on_rejected(const ledger::Hash& block);

  void ride(const Contact& contact, transfer::Source& path, wire::WaitingRiders& riders,
            Instant now);
  void review(Instant now);

 private:
  struct Top {
    ledger::Hash block;
    ledger::Work work;
  };
  struct Submitted {
    ledger::Hash block;
    bool is_claimed = false;
    bool was_deposited = false;
    std::optional<wire::RelayId> delivered_to{};
  };
  using Ways = std::vector<std::pair<const Contact*, wire::Path>>;
  // As many as a relay keeps for blocks that it does not have yet.
  static constexpr size_t kMostSubmitted = 256;

  Submitted* find(const ledger::Hash& block);
  wire::SignedLife sign(const ledger::Hash& block, bool is_claim) const;
  // Null while it has nothing to sign.
  const wire::SignedLife* sign_tip(Instant now);
  void send_claim(const Submitted& submitted, Instant now);
  uint64_t out_of_reach(Instant now) const;
  Ways detours(Instant now) const;
  void send(const Contact& contact, const wire::Path& carrier, const wire::SignedLife& life);

  Context& context_;
  const std::deque<Contact>& contacts_;
  const NeighbourSide& neighbours_;
  const ledger::HeaderTree& tree_;
  const Progress& progress_;
  uint32_t counter_;  // Its own, since a client behind a proxy has no path to a relay.

  std::optional<ledger::Hash> named_;
  Top whole_;
  Top own_;
  boost::circular_buffer_space_optimized<Submitted> submitted_{kMostSubmitted};  // the newest first

  ledger::Hash signed_block_;
  wire::SignedLife signed_{};
  Instant beat_ = kLongAgo;
  transfer::RelaySet told_;  // in that beat
  uint64_t turn_ = 0;
};

}  // namespace tessera::client
