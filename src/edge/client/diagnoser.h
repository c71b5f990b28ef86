// Tells the listener a client's status, with the reason. It only watches: the status is
// Freshness's, and nothing that the client does depends on the reason, but a pool's signs of life.
//
// A new status is told at once. A new reason for the same status is told when it has lasted a
// second, so that neither a recovery's steps nor forged datagrams can fill a log.
#pragma once

#include <deque>

#include "client/freshness.h"
#include "client/relays/contact.h"
#include "neighbours/chain.h"

namespace tessera::client {

class Diagnoser {
 public:
  Diagnoser(const Context& context, const std::deque<Contact>& contacts,
            const ledger::HeaderTree& tree, const Freshness& freshness,
            const neighbours::Chain& chain, const transfer::FetchCounters& fetching)
      : context_(context),
        contacts_(contacts),
        tree_(tree),
        freshness_(freshness),
        chain_(chain),
        fetching_(fetching) {}

  // `taken`: it was authentic, and of use.
  void on_datagram(ByteView datagram, bool taken, Instant arrived);
  void on_supplied(Instant arrived) { supplied_ = arrived; }
  // Call after Freshness::update(). It needs no wake-up of its own, since polls go on.
  void advance(Instant now, WallTime wall);
  void on_refused(ledger::HeaderVerdict verdict);
  const std::optional<Diagnosis>& diagnosis() const { return told_; }

 private:
  Diagnosis diagnose(Status status, Instant now, WallTime wall) const;
  Diagnosis of_relays(Status status, Instant now) const;
  Reason why_overdue(const Freshness::Overdue& overdue, ledger::HeaderVerdict verdict, Instant now,
                     WallTime wall) const;

  const Context& context_;
  const std::deque<Contact>& contacts_;
  const ledger::HeaderTree& tree_;
  const Freshness& freshness_;
  const neighbours::Chain& chain_;
  const transfer::FetchCounters& fetching_;

  std::optional<Diagnosis> told_;
  Instant review_at_ = kLongAgo;
  Instant differs_since_ = kNever;
  Instant supplied_ = kLongAgo;  // A large datagram came, or word of a queue that explains none.
  // Of a header that has broken the roster's rules since the client was last fresh.
  std::optional<ledger::HeaderVerdict> refused_;
  uint64_t timeouts_ = 0;
  Instant timed_out_ = kLongAgo;
};

}  // namespace tessera::client
