// Everything that a client has to do with other clients. docs/neighbours.md explains the design.
//
// A neighbour is never believed. Blocks are wanted on a relay's signature, freshness takes a
// relay's attestation, and a block is saved on relays' receipts. The worst that a bad one costs is
// time.
#pragma once

#include "neighbours/finder.h"
#include "neighbours/lines.h"
#include "neighbours/news.h"
#include "neighbours/server.h"
#include "neighbours/unnamed_sides.h"
#include "neighbours/withheld_sides.h"

namespace tessera::neighbours {

class Neighbours {
 public:
  // `follows`: false for a client that only submits. `finds`: false if it takes no relay's list.
  Neighbours(Setup setup, bool follows, bool finds);
  Neighbours(const Neighbours&) = delete;

  void serve(const wire::Endpoint& address, double mbit, DailyBudget budget);
  // A pool that is bound to wildcards has named no address for its neighbours. This makes that the
  // one of this family, unless the choice has been made. Those of the other hear no more from it.
  void settle_family(bool ipv4);
  // A listed server has seen this one. The pool may have no neighbours there, so it turns to the
  // other family whenever nobody answers in this, and nothing else brings or takes a block.
  void keep_family(bool ipv4);
  // The last run's has the first turn. If that run left neighbours of both, it kept a reserve.
  void resume_family(bool ipv4, bool knows_both);
  // Whether a pool's neighbours see this address, or may yet come to.
  bool may_show(uint16_t local) const {
    return local == setup_.pools_local ||
           (!family_chosen_ && std::ranges::all_of(setup_.locals, wire::is_wildcard));
  }
  // Null unless it serves.
  Server* server() const { return server_.get(); }
  Neighbourhood& neighbourhood() { return neighbourhood_; }
  const Neighbourhood& neighbourhood() const { return neighbourhood_; }
  const Chain& chain() const { return chain_; }
  Surveyor& surveyor() { return surveyor_; }
  const Surveyor& surveyor() const { return surveyor_; }
  double herd_seconds_per_byte() const { return finder_.herd_seconds_per_byte(); }
  Bodies& bodies() { return bodies_; }
  const Bodies& bodies() const { return bodies_; }
  std::optional<uint16_t> local_for(const wire::Endpoint& remote) const {
    return setup_.local_for(remote);
  }

  // These two take the messages of neighbour_messages.h, and return false for any other. `from` is
  // the relay's address in the roster.
  bool from_relay(wire::RelayId relay, const wire::Endpoint& from, const wire::Sealed& sealed,
                  Instant now);
  bool from_neighbour(Neighbour& neighbour, const wire::Sealed& sealed, Instant now);
  // It is validly signed. `late`: a neighbour has let it wait.
  void on_announcement(const wire::Announcement& announcement, ByteView signed_announcement,
                       bool late = false);

  Instant advance(Instant now, WallTime wall);
  // Call it about once a second, before advance().
  void review(uint64_t turn, Instant now);

  // Asks for every relay's extent, which goes to the tracker.
  void call_roll() { roll_.call(); }

  // A relay has attested side blocks that nobody has named.
  bool misses_sides(Instant now) const { return follows_ && withheld_.any(now); }
  // Whether it is passing on another client's offers.
  bool passes_up(Instant now) const { return server_ && server_->offers.busy(now); }
  // Those by which a block may get to the relays, the likeliest first. None while those serve.
  Neighbourhood::Members upstream(Instant now) const;

 private:
  void on_attested(Neighbour* from, const wire::Attested& attested, Instant now);
  void on_extent(const wire::SignedExtent& extent, Instant now);
  void on_survey(const wire::Survey& survey, Instant now);
  void on_denied(Neighbour& neighbour, const ledger::Hash& block, Instant now);
  void on_sizes(const Neighbour* from, const wire::SignedSizes& sizes, Instant now);
  std::vector<transfer::Source*> ways_up(Instant now) const;
  void pass_up(wire::Offer offer, Instant now);
  std::vector<transfer::Source*> ways_to_words(Instant now) const;
  // Whether the relays alone give the client all that it needs.
  bool direct(Instant now) const { return now < setup_.host.direct_until() && now >= wary_until_; }
  Instant mind_missed_relays(bool in_reach, Instant now);
  Instant chase(bool direct, Instant now);
  void choose_family(bool ipv4);
  void review_family(uint64_t turn, Instant now);
  bool shown_family_works(Instant now) const;
  Instant mind_reserve(bool in_reach, Instant now);
  void poll_close();
  void poll_by_turns(Instant now);

  Setup setup_;
  bool follows_;
  bool finds_;
  bool family_chosen_ = false;
  Instant turns_at_ = kNever;  // to its reserve
  Neighbourhood neighbourhood_{setup_, [this](const Neighbour& gone) { chain_.forget(gone); }};
  Chain chain_{setup_, neighbourhood_};
  transfer::RollCall roll_{[this] { return setup_.entropy.word(); }};
  Surveyor surveyor_{setup_, neighbourhood_, chain_};
  Finder finder_{setup_, neighbourhood_};
  Lines lines_{setup_, neighbourhood_};
  Bodies bodies_{setup_};
  News news_{setup_, bodies_};
  UnnamedSides unnamed_sides_{setup_, neighbourhood_, bodies_};
  WithheldSides withheld_;
  std::unique_ptr<Server> server_;
  ledger::Work heard_work_;  // the most that has been signed for
  Instant wary_until_ = kLongAgo;
  Instant misses_a_relay_since_ = kNever;
  Instant watches_all_until_ = kLongAgo;
  Instant behind_since_ = kLongAgo;
  Instant chase_at_ = kLongAgo;
};

}  // namespace tessera::neighbours
