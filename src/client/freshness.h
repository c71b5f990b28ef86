// Decides whether a client is fresh, isolated or stale. Every age is on the monotonic clock.
#pragma once

#include <deque>

#include "client/contact.h"

namespace tessera::client {

class Freshness {
 public:
  Freshness(size_t contacts, Instant now) : claims_(contacts), started_(now) {}

  // A relay announced this much work, which the client may or may not be able to check yet.
  void on_claim(size_t contact, const ledger::Work& work, Instant now);
  // A relay announced a tip whose headers prove this much work.
  void on_proof(const ledger::Work& work, Instant now) { proven_.add(work, now); }

  // Returns when it must be called again, if nothing else changes.
  Instant update(const std::deque<Contact>& contacts, const ledger::Work& held, Instant now);
  std::optional<Status> status() const { return status_; }

 private:
  // Announced work that the client does not hold yet, the oldest first.
  class Debts {
   public:
    void add(const ledger::Work& work, Instant now);
    // Drops what is paid, and returns when the rest becomes overdue.
    Instant overdue_at(const ledger::Work& held);

   private:
    std::vector<std::pair<ledger::Work, Instant>> owed_;
  };

  // A claim alone counts only against the relay that made it, since it may be a lie.
  std::vector<Debts> claims_;
  Debts proven_;
  Instant started_;
  std::optional<Status> status_;
};

}  // namespace tessera::client
