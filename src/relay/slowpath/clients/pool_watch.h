// What a relay can tell its operator of each pool on the roster. Nothing acts on it.
#pragma once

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
  void on_heard(wire::PoolMark pool, bool carried, Instant now);
  // Times the round trip, by asking for a block that the pool cannot have.
  void probe(wire::PoolMark pool, wire::Channel& channel, Instant now);
  void on_status(wire::PoolMark pool, const wire::RequestStatus& status, Instant now);
  void on_accepted(const overview::Origin& origin);

  std::vector<Report::Pool> report(Instant now) const;

 private:
  struct Pool {
    Report::Pool shown;
    Instant heard;  // or listed
    Instant heard_directly = heard;
    Instant probed = kLongAgo;
    uint64_t token = 0;
  };
  Pool* find(wire::PoolMark pool);

  Context& context_;
  std::map<wire::PoolMark, Pool> pools_;
  Instant silent_until_ = kLongAgo;
};

}  // namespace tessera::slowpath
