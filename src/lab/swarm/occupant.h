// What sits behind a link: a client in this process, or the proxy of one in another.
#pragma once

#include "swarm/log.h"
#include "swarm/shared_assembler.h"

namespace tessera::swarm {

// What all of a swarm's threads share. Only the catalog and the log change.
struct Commons {
  explicit Commons(Setup from);

  Membership membership_of(ClientId client) const;
  // The start of every client, in this process or not.
  client::Memory memory() const;

  Setup setup;
  std::shared_ptr<const ledger::HeaderTree> headers;
  Catalog catalog;
  Log log;
};

// It is driven like a client::Client.
class Occupant {
 public:
  virtual ~Occupant() = default;
  virtual void receive(const wire::Path& path, ByteView datagram, Instant arrived) = 0;
  virtual Instant advance(Instant now) = 0;
  // Bit I: relay I has admitted it, and has announced a tip to it.
  virtual uint64_t admitted_by(Instant now) const = 0;
  // Null for a process.
  virtual client::Client* client() = 0;
};

// The bit of a relay in LinkSpec::reachable and Occupant::admitted_by.
uint64_t relay_bit(const wire::Roster& roster, wire::RelayId id);

std::unique_ptr<Occupant> make_resident(Commons& commons, ClientId id, wire::Outbox& link,
                                        AnnouncementCache& announcements, Counters& counters);

}  // namespace tessera::swarm
