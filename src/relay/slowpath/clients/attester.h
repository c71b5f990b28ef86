// Proves to clients behind neighbours that this relay is current. One signature answers all who
// have asked since the last, so the cost does not grow with the clients behind them.
#pragma once

#include "slowpath/context.h"
#include "transfer/attestation_batch.h"

namespace tessera::slowpath {

class Attester {
 public:
  explicit Attester(Context& context) : context_(context) {}

  void on_ask(const wire::Channel& channel, const wire::AskAttestation& ask, Instant now);
  // `current`: the relay advertises, and is not behind its peers.
  Instant advance(bool current, Instant now);

 private:
  void sign(Instant now);

  Context& context_;
  transfer::AttestationBatch batch_;
  bool current_ = false;
  Instant sign_at_ = kLongAgo;
};

}  // namespace tessera::slowpath
