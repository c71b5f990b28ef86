// What sits behind a link: a client in this process, or the proxy of one in another.
#pragma once

#include "client/hidden/joined_client.h"
#include "swarm/address_book.h"
#include "swarm/log.h"
#include "swarm/shared_assembler.h"

namespace tessera::swarm {

// What all of a swarm's threads share. All but the first two members change.
struct SharedState {
  explicit SharedState(Setup from);

  MempoolShare share_of(ClientId client) const;
  // The start of every client, in this process or not.
  client::Memory memory() const;
  void log_neighbours(ClientId client, std::span<const wire::Endpoint> serving_ports,
                      std::optional<size_t> hidden = std::nullopt);

  Setup setup;
  std::shared_ptr<const ledger::HeaderTree> headers;
  KnownBlocks blocks;
  AllThreadsAttestations attestations;
  AddressBook book;
  Log log;
};

// It is driven like a client::Client.
class HostedClient {
 public:
  virtual ~HostedClient() = default;
  virtual void receive(const wire::Path& path, ByteView datagram, Instant arrived) = 0;
  virtual bool take(const wire::Path& /*path*/, const transfer::Pieces& /*pieces*/) {
    return false;
  }
  virtual Instant advance(Instant now) = 0;
  // Bit I: relay I has admitted it, and has announced a tip to it.
  virtual uint64_t admitted_by(Instant now) const = 0;
  // Null for a process.
  virtual client::JoinedClient* client() = 0;
  // What it exchanged while it lacked a block, timed from `origin`. Nothing for a process.
  virtual std::vector<model::Exchange> exchanges(Instant /*origin*/) const { return {}; }
  // Whether a block has left from this hidden address.
  virtual bool has_exposed(size_t /*hidden*/) const { return false; }
};

// The bit of a relay in LinkSpec::reachable and HostedClient::admitted_by.
uint64_t relay_bit(const wire::Roster& roster, wire::RelayId id);

// `locals` has a port on each of its addresses, and then on its hidden ones, or its serving port.
std::unique_ptr<HostedClient> make_library_client(SharedState& shared, ClientId id,
                                                  std::vector<wire::Endpoint> locals,
                                                  wire::Outbox& link, SharedChecks& announcements,
                                                  Counters& counters);

}  // namespace tessera::swarm
