// Gets the headers below the root of a client's tree, and learns how far back the relays' blocks
// go.
//
// Every relay is asked where its headers begin, and the one that goes back furthest is read. While
// no relay in reach offers older ones, neighbours are read, by turns, one in each review at most.
// What they bring must join the root like any other headers.
//
// Nobody has older ones if every relay says so. If only some do, the others must have been out of
// reach for kSilenceLimit, or have defaulted, and the neighbours, which fetch what they are asked
// for, must have had that long and two turns each. Time in which no relay is in reach counts
// against nobody, unless all have signed that they have none (extents.h). And a relay that is
// out of reach and has not denied them gets a reprieve, as for a block (reprieves.h).
//
// With no relay in reach, neighbours pass on where the relays' blocks begin. The lowest claim of a
// survey counts, unless another is much newer: two servers would else echo an old one for ever.
// None may deny the newest blocks.
#pragma once

#include <set>

#include "transfer/tracking/extents.h"
#include "transfer/tracking/stretch.h"

namespace tessera::client {

class OlderHeaders {
 public:
  OlderHeaders(const ledger::HeaderTree& tree, transfer::Questions& questions,
               const transfer::Extents& extents)
      : tree_(tree), questions_(questions), extents_(extents) {}

  // Returns whether it is the relay's first answer in this survey, or since it was out of reach.
  bool on_anchor(transfer::HolderId id, const wire::ChainAnchor& message);
  void on_page(transfer::HolderId id, const wire::Headers& page);

  struct Outcome {
    // From lower down to the present root, which it agrees with in everything.
    std::optional<ledger::HeaderTree> found;
    bool exhausted = false;
    Instant next = kNever;
  };
  // `wanted`: the height that the root should have. A survey must have begun.
  Outcome advance(ledger::Height wanted, Instant now, WallTime wall);
  bool busy() const { return stretch_.has_value(); }
  // And for longer than one needs to fetch the headers.
  bool has_tried_neighbours() const { return fruitless_turns_ > 3; }
  // Every relay has said that it has none. Silence is no such word.
  bool all_deny() const;
  bool all_have_signed_denials() const { return extents_.lack_header(tree_.root()->height); }
  void on_tree_replaced() { stretch_.reset(); }

  // Asks the relays for lowest_block(), and again as the chain grows.
  void survey(Instant now);
  // Asks again those that have not answered: in every review at first, and then in few.
  void review(uint64_t turn, Instant now);
  // In each review, for a client that wants lowest_block().
  void ask_neighbours(uint64_t turn, Instant now);
  std::optional<ledger::Height> lowest_block() const;
  // The chain's height when a relay said that.
  ledger::Height said_at() const { return said_at_; }

 private:
  struct Relay {
    ledger::Height root_height = 0;
    ledger::Height lowest_block = 0;
    uint32_t failures = 0;
    bool answered = true;  // in this survey
  };
  std::optional<transfer::HolderId> best_relay(ledger::Height wanted, Instant now) const;
  bool denies(transfer::HolderId relay) const;
  bool has_had_its_time(transfer::HolderId relay, Instant now) const;
  bool is_exhausted(Instant now) const;
  bool awaits_a_relay(Instant now);
  void ask_relays(Instant now);
  bool any_in_reach(Instant now) const;
  bool start_with_neighbour(ledger::Height wanted, Instant now);
  void on_neighbours_anchor(const wire::ChainAnchor& message);
  void on_hearsay(const wire::ChainAnchor& message);
  Outcome read(ledger::Height wanted, Instant now, WallTime wall);

  const ledger::HeaderTree& tree_;
  transfer::Questions& questions_;
  const transfer::Extents& extents_;
  const transfer::Holders& holders_ = questions_.holders();
  std::map<transfer::HolderId, Relay> relays_;  // those that have answered
  std::optional<ledger::Height> surveyed_at_;   // the best height then
  Instant survey_began_ = kLongAgo;
  std::optional<std::pair<ledger::Height, Instant>> awaited_;  // below this root, since then
  uint64_t reviews_waited_ = 0;  // since then, or since no relay was in reach
  struct Hearsay {
    std::optional<ledger::Height> lowest_block;
    uint64_t asked = 0;  // in this survey
    bool answered = false;
  } hearsay_;
  ledger::Height said_at_ = 0;
  std::optional<transfer::Stretch> stretch_;
  transfer::HolderId reading_ = 0;
  std::map<transfer::HolderId, uint32_t> turns_;  // that each neighbour has had
  std::set<transfer::HolderId> stepped_short_;
  bool turn_due_ = true;
  uint64_t reviews_left_ = 0;  // of a neighbour's turn
  uint64_t turns_ran_out_ = 0;
  uint64_t fruitless_turns_ = 0;
  // Of the neighbours since older headers were last found, while a relay was in reach.
  struct Search {
    uint64_t reviews = 0;
    uint64_t turns = 0;
  } search_;
};

}  // namespace tessera::client
