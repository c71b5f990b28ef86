// A client's link in the chain to the relays: it gets attestations for itself, and for those that
// it serves.
//
// Each request is the root over a fresh nonce of this client's and those that have come from
// neighbours since the last, so a link carries ten requests a second at most, however many hang on
// it. Nobody keeps routes. A client with no relay asks its *guide*, the neighbour that answered
// first, and once a second one other, which becomes the guide if it is quicker and no further from
// the relays. When an answer is overdue it asks all that it watches, and then all that it knows. A
// loop brings no answer, so it is left like any dead end.
#pragma once

#include <list>

#include "neighbours/neighbourhood.h"
#include "transfer/attestation_batch.h"

namespace tessera::neighbours {

// How long after its nonce was chosen an attestation proves anything. A client must notice a cut
// within 5 s, also if its timer is a little late.
inline constexpr Duration kAttestationLife = 4500ms;

class Chain {
 public:
  Chain(const Setup& setup, Neighbourhood& neighbourhood)
      : setup_(setup), neighbourhood_(neighbourhood) {}

  void on_ask(const wire::Channel& asker, const wire::AskAttestation& ask);
  // `from` is null for a relay. Returns the attestation, if it is valid and news.
  std::optional<wire::Attestation> on_attested(Neighbour* from, const wire::Attested& attested,
                                               Instant arrived);
  void forget(const Neighbour& neighbour);
  Instant advance(bool direct, Instant now);

  // Null while a relay is in reach, or no chain is known.
  Neighbour* guide() const { return guide_; }
  // The serving clients on the way to a relay, while an attestation holds.
  std::optional<uint32_t> hops(Instant now) const;

 private:
  enum class Answer : uint8_t { none, isolated, good };
  struct Request {
    transfer::AttestationBatch batch;
    Instant sent;
    Answer answer = Answer::none;
  };

  Instant overdue_at() const;
  Instant send_at(bool direct, Instant now) const;
  void send(bool direct, Instant now);

  const Setup& setup_;
  Neighbourhood& neighbourhood_;
  transfer::AttestationBatch waiting_;
  std::list<Request> requests_;  // the oldest first
  Instant unanswered_ = kNever;  // when the first was sent that followed the last good answer
  Instant attested_ = kLongAgo;  // when the last that got a good answer was sent
  Instant sent_ = kLongAgo;
  Instant explored_ = kLongAgo;
  Instant asked_all_ = kLongAgo;
  Duration latency_{};
  Neighbour* guide_ = nullptr;
  uint8_t hops_ = 0;
  size_t turn_ = 0;
};

}  // namespace tessera::neighbours
