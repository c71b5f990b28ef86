// Decides whether a client is fresh, isolated or stale. Every age is on the monotonic clock.
//
// A tip that is announced and does not come counts against the relay that announced it. It counts
// against all of them only if its header proves the work, since a bare claim may be a lie.
#pragma once

#include <deque>

#include "client/relays/contact.h"

namespace tessera::client {

class Freshness {
 public:
  Freshness(const ledger::HeaderTree& tree, size_t contacts, Instant now)
      : tree_(tree), debts_(contacts), attested_(contacts), started_(now) {}

  void on_announced(size_t contact, const ledger::Header& tip, const ledger::Work& work,
                    Instant now);
  // That relay is proven current until then, by way of neighbours. Pass its tip to on_announced().
  void on_attested(size_t contact, bool hears_half, Instant until);
  // What was heard from that contact counts no more. It may be one behind the last.
  void reset(size_t contact);

  // Returns when it must be called again, if nothing else changes.
  Instant update(const std::deque<Contact>& contacts, const ledger::Work& held, Instant now);
  std::optional<Status> status() const { return status_; }
  // A relay has announced a tip above the client's, whose header does not connect.
  bool doubts_a_tip(const ledger::Work& held) const;
  // A tip whose lateness is what keeps a relay that answers from making the client fresh.
  std::optional<ledger::Header> overdue_tip(const std::deque<Contact>& contacts, Instant now) const;
  // As of the last update(): until then a relay that hears half of the roster is in reach, and
  // answers soon and often enough to keep the client fresh.
  Instant direct_until() const { return direct_until_; }

 private:
  // An announced tip above the client's.
  struct Debt {
    ledger::Header header;
    ledger::Work work;  // as claimed
    Instant overdue_at;
  };

  struct Attested {
    Instant until = kLongAgo;
    Instant well_until = kLongAgo;  // while it heard half of the roster
  };

  bool proves_more(const ledger::Header& header, const ledger::Work& held) const;

  const ledger::HeaderTree& tree_;
  std::vector<std::vector<Debt>> debts_;  // of each contact, the oldest first
  std::vector<Attested> attested_;
  Instant started_;
  Instant direct_until_ = kLongAgo;
  // By a relay that heard half of the roster at the time, though it may not now.
  Instant well_confirmed_until_ = kLongAgo;
  bool behind_ = false;
  std::optional<Status> status_;
};

}  // namespace tessera::client
