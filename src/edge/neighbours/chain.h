// A client's link in the chain to the relays: it gets attestations for itself, and for those that
// it serves. Nobody keeps routes, and a loop brings no answer, so it is left like any dead end.
//
// Up. Each request is the root over a fresh nonce of this client's and those that have come from
// neighbours since the last. A client with no relay asks its *guide* once a second, and seldom one
// of the others by turns. That becomes the guide if it is quicker and no further from the relays.
// Where a relay answers sooner than any, as over a one-way path, there is no guide, and one
// neighbour is asked beside it. When an answer is overdue the client *searches*: it asks those that
// are close, and then all by turns.
//
// Down. An answer counts for nothing until its branch and signature are checked. Even then it ends
// the wait only if it is *sound*: its tip proves its work, its relay hears half of the roster, and
// its branch leaves room for the hops below. Any other is passed on if it is the best so far, and
// the search goes on. That of a relay which is behind is of use only to one who has the work that
// it lacks. So no neighbour's answer can displace a better one. Askers whose request is skipped go
// into every later one until that is answered, so none can be left out either.
//
// Limits. One timer sends: a round a second, or one every 450 ms in a search, and for a server's
// askers every 100 ms at most. A round asks one relay and the guide. All others together are asked
// eight times a second at most, after a first 32. In a search a poll goes with the question.
// For its first 3 s, a server's askers also go to two close neighbours between the rounds.
#pragma once

#include <list>

#include "neighbours/neighbourhood.h"
#include "transfer/attestation_batch.h"

namespace tessera::neighbours {

class Chain {
 public:
  Chain(const Setup& setup, Neighbourhood& neighbourhood)
      : setup_(setup), neighbourhood_(neighbourhood) {}

  // It answers as many askers as half of the port's cap allows, so asking needs no other ration.
  void on_ask(wire::Channel asker, const wire::AskAttestation& ask, double port_bytes_per_s,
              Instant now);
  // `from` is null for a relay. Returns the attestation, if it is valid and news.
  std::optional<wire::Attestation> on_attested(Neighbour* from, const wire::Attested& attested,
                                               Instant arrived);
  void forget(const Neighbour& neighbour);
  // `sends_up`: a block is on its way up, so it must know every neighbour that has a way.
  Instant advance(bool direct, bool sends_up, Instant now);

  // Null while a relay is in reach, or no chain is known.
  Neighbour* guide() const { return guide_; }
  // Whose answer last came through the guide.
  wire::RelayId guides_relay() const { return guides_relay_; }
  // The serving clients on the way to a relay, while an attestation holds.
  std::optional<uint32_t> hops(Instant now) const;
  // When the last request was sent that a relay which hears half of the roster has answered.
  Instant attested() const { return attested_; }
  // A relay has lately attested that it does not hear all others.
  bool tells_of_a_split(Instant now) const { return now < split_ + wire::kWordLife; }
  // That relay has lately attested that its peers have work which it and this client lack.
  bool says_behind(wire::RelayId relay, Instant now) const {
    return behind_.contains(relay) && now < behind_.at(relay) + wire::kWordLife;
  }
  // A search has had its time, and found nothing.
  bool fails(Instant now) const { return now >= overdue_at(); }

 private:
  // What an answer is worth, the weightiest first.
  struct Merit {
    bool vouches = false;  // Its relay is not behind, or this client has the work that it lacks.
    bool proves_work = false;
    bool hears_half = false;
    int room = 0;  // 0, or less by the steps by which its branch is too long

    bool sound() const { return vouches && proves_work && hears_half && room == 0; }
    auto operator<=>(const Merit&) const = default;
  };
  struct Request {
    transfer::AttestationBatch batch;
    Instant sent;
    ledger::Work work;  // of the client's tip at that time
    std::optional<Merit> best{};
  };

  Merit merit_of(const wire::Attestation& attestation, const wire::Branch& branch) const;
  void choose_guide(Neighbour* from, const Merit& merit, uint8_t hops, Instant sent, Instant now);
  transfer::AttestationBatch& waiting();
  bool has_askers() const { return waiting_ && waiting_->size() > 0; }
  Instant overdue_at() const;
  Instant round_at(bool direct, Instant now) const;
  Instant send_at(bool direct, Instant now) const;
  std::vector<Neighbour*> by_turns(bool only_close);
  Neighbour* last_to_answer(Instant now) const;
  void ask(Neighbour& neighbour, const wire::Nonce& root, bool overdue, Instant now);
  const RelayPath& choose_relay(const std::vector<RelayPath>& relays, Instant now) const;
  void send(bool direct, bool sends_up, Instant now);

  const Setup& setup_;
  Neighbourhood& neighbourhood_;
  size_t places_ = 4;
  std::optional<transfer::AttestationBatch> waiting_;
  std::list<Request> requests_;  // the oldest first
  Instant unanswered_ = kNever;  // when the first was sent that followed the last sound answer
  Instant settled_ = kLongAgo;   // when the last that got a sound answer was sent
  Instant attested_ = kLongAgo;  // and the last that a relay which hears half has answered
  Instant carried_ = kLongAgo;   // when an answer last skipped an asker
  Instant split_ = kLongAgo;
  Instant sent_ = kLongAgo;
  Instant round_ = kLongAgo;
  Instant explored_ = kLongAgo;
  uint32_t rounds_ = 0;
  std::map<const Neighbour*, Instant>
      asked_;                     // It is only looked up, so its order is of no account.
  transfer::Pacer questions_{8};  // a second: a full neighbourhood in 4 s
  // When each last let an answer become overdue, or attested less than the client had.
  std::map<wire::RelayId, Instant> lagged_;
  std::map<wire::RelayId, Instant> behind_;
  std::optional<wire::RelayId> relay_asked_;  // in the last round
  Duration latency_{};
  Neighbour* guide_ = nullptr;
  Merit guides_merit_;  // of its last answer
  wire::RelayId guides_relay_ = 0;
  uint8_t hops_ = 0;
};

}  // namespace tessera::neighbours
