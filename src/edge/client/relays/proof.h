// How recently a relay is proven to have been able to tell this client something new.
//
// One answer to a poll does not prove it. A fast path answers for a moment after its signer has
// stopped, and a poll can wait in a stopped relay until the way there has closed. So an answer is
// confirmed only by that of a later poll, which left so long after the first answer came that the
// signer must have run in between. The regular polls confirm each other.
#pragma once

#include "wire/messages.h"

namespace tessera::client {

// How long a poll's reply proves anything. Two polls and their repeats can be lost within it.
inline constexpr Duration kProofLife = 3400ms;
// A client must notice a cut within 5 s, also if its timer is a little late.
inline constexpr Duration kConfirmationLife = 4700ms;

class Proof {
 public:
  // A client that has just started has not been cut off for long, which is all that it must know.
  explicit Proof(Instant started) : confirmed_(started) {}

  // For an answer that is not overdue. The relay's tip had no more than this work. Returns
  // whether it ends a gap: its confirmation should then not wait for the regular polls.
  bool on_answer(Instant sent, Instant arrived, const ledger::Work& work);
  // Polls have been lost, on every path.
  void on_missed() { missed_ = true; }
  // The path has been closed since the last answer, so no later one can confirm it.
  void on_cut();

  // When the last poll that was answered was sent, and the work in that answer.
  Instant answered() const { return answered_; }
  const ledger::Work& work() const { return work_; }
  // Polls have been lost since the last answer.
  bool missed() const { return missed_; }
  Instant answered_until() const { return answered_ + kProofLife; }
  Instant confirmed_until() const { return confirmed_ + kConfirmationLife; }

 private:
  struct Answer {
    Instant sent;
    Instant confirmable;
  };

  wire::List<Answer, 3> unconfirmed_;  // the oldest first; enough for a round trip of 1.5 s
  Instant answered_ = kLongAgo;        // when those polls were sent
  Instant confirmed_;
  ledger::Work work_;
  bool cut_ = false;
  bool missed_ = false;
};

}  // namespace tessera::client
