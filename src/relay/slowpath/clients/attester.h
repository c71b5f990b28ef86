// Proves to clients behind neighbours that this relay is current. One signature answers all who
// have asked since the last, so the cost does not grow with the clients behind them.
//
// A neighbour chooses which relay its clients hear, and a bad one would choose the slowest. So a
// relay that knows that its peers are ahead holds its answers until it has their block too. Once
// it is behind, it answers with the work that it awaits, which proves freshness to those who have
// it.
#pragma once

#include "slowpath/context.h"
#include "slowpath/mesh/lag.h"
#include "transfer/attestation_batch.h"

namespace tessera::slowpath {

class Attester {
 public:
  Attester(Context& context, const Lag& lag) : context_(context), lag_(lag) {}

  void on_ask(const wire::Channel& channel, const wire::AskAttestation& ask, Instant now);
  Instant advance(Instant now);

 private:
  void sign(const wire::Announcement& current);

  Context& context_;
  const Lag& lag_;
  std::optional<transfer::AttestationBatch> open_;
  std::optional<transfer::AttestationBatch> held_;
  ledger::Work held_for_;  // what was awaited when it took no more askers
  Instant sign_at_ = kLongAgo;
};

}  // namespace tessera::slowpath
