// Decides whether a client is fresh, isolated or stale. Every age is on the monotonic clock.
//
// A tip that is announced and does not come counts against the relay that announced it. It counts
// against all of them only if its header proves the work, since a bare claim may be a lie.
#pragma once

#include <deque>

#include "client/contact.h"

namespace tessera::client {

class Freshness {
 public:
  Freshness(const ledger::HeaderTree& tree, size_t contacts, Instant now)
      : tree_(tree), debts_(contacts), started_(now) {}

  void on_announced(size_t contact, const wire::Holdings& holdings, Instant now);

  // Returns when it must be called again, if nothing else changes.
  Instant update(const std::deque<Contact>& contacts, const ledger::Work& held, Instant now);
  std::optional<Status> status() const { return status_; }

 private:
  // An announced tip above the client's.
  struct Debt {
    ledger::Header header;
    ledger::Work work;  // as claimed
    Instant overdue_at;
  };

  bool proves_more(const ledger::Header& header, const ledger::Work& held) const;

  const ledger::HeaderTree& tree_;
  std::vector<std::vector<Debt>> debts_;  // of each contact, the oldest first
  Instant started_;
  // By a relay that heard half of the roster at the time, though it may not now.
  Instant well_confirmed_until_ = kLongAgo;
  bool behind_ = false;
  std::optional<Status> status_;
};

}  // namespace tessera::client
