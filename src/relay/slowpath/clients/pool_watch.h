// What a relay can tell its operator of each pool on the roster. Nothing acts on it.
#pragma once

#include <boost/circular_buffer.hpp>

#include "overview/record.h"
#include "slowpath/context.h"

namespace tessera::slowpath {

class PoolWatch {
 public:
  PoolWatch(Context& context, Instant now) : context_(context) { reload(now); }

  // Keeps what it knows of the pools that stay.
  void reload(Instant now);

  // The relay does not advertise, or drains, so the pools' silence says nothing.
  void on_silent(Instant now) { silent_until_ = now; }
  // `pool` is an index into the roster's pools.
  void on_heard(size_t pool, bool carried, Instant now);
  // Times the round trip, by asking for a block that the pool cannot have.
  void probe(size_t pool, wire::Channel& channel, Instant now);
  void on_status(size_t pool, const wire::RequestStatus& status, Instant now);
  // A block is credited to the first pool that claimed it before this relay held it. Without one it
  // counts as unknown, for the first whose node had it.
  void on_offer(size_t pool, const ledger::Hash& block, wire::Claim claim);
  void on_accepted(const ledger::Hash& block);
  overview::Origin origin_of(const ledger::Hash& block) const;

  std::vector<Report::Pool> report(Instant now) const;

 private:
  struct Pool {
    Report::Pool shown;
    Instant heard;  // or listed
    Instant heard_directly = heard;
    Instant probed = kLongAgo;
    uint64_t token = 0;
  };
  struct Offer {
    ledger::Hash block;
    size_t pool = 0;
    bool claimed = false;
  };
  // The keyring takes a new roster a moment before the slow path does.
  Pool* find(size_t pool) { return pool < pools_.size() ? &pools_[pool] : nullptr; }

  Context& context_;
  std::vector<Pool> pools_;
  Instant silent_until_ = kLongAgo;
  boost::circular_buffer<Offer> offers_{256};
};

}  // namespace tessera::slowpath
