// The one order in which a relay serves requests, pushes and old blocks.
//
// Each new block gives every client a share: that block and a quarter, from all relays together.
// Pools within their share go first. A node's place is its cohort by age (see Seniority), and one
// further back for each sixteenth of a block that it has taken beyond its share. So newcomers
// cannot delay earlier clients, however many they are, and an earlier crowd gets each block about
// once before later clients are served. Whoever is three blocks over is background work. A block
// that was missed has a share of its own, one place back, so being late once is not being greedy.
//
// What was taken is kept for the ticket, for the socket (address and port), and with room for a NAT
// for the address and its prefix; the greatest debt counts. Relays tell each other what each socket
// takes, since a client has a different ticket at each. An Order is a view of memory that both of a
// relay's processes share, and losing that memory only forgives the debts.
#pragma once

#include "fastpath/cache.h"
#include "fastpath/shares.h"
#include "fastpath/state.h"

namespace tessera::fastpath {

// The lowest is served first.
using Place = uint32_t;

// Each has accounts of its own, so catching up or fetching ahead costs no place for a new block.
enum class Purpose : uint8_t { new_block, missed_block, old_block, forecast };

struct Asker {
  const wire::Credential& ticket;
  const wire::Endpoint& from;  // proven
  Purpose purpose = Purpose::new_block;

  bool is_pool() const { return ticket.epoch == 0; }
};

class Order {
 public:
  static constexpr Place kPools = 0;
  static constexpr Place kSeniors = 1;
  // Behind all work on blocks, except that of the background.
  static constexpr Place kForecasts = 96;
  // From here on, the least debt first.
  static constexpr Place kBackground = kForecasts + 1;
  static constexpr Place kPlaces = kBackground + 8;
  // Background work, and old blocks, get this part of the port at most. At full rate they would
  // take the cores that the next block's validation and pushes need.
  static constexpr double kBackgroundPart = 0.25;

  // Each cohort is an eighth larger than the last. So one block too many counts like six times as
  // many older tickets, and a crowd just ahead of a client gains a few sixteenths by its age.
  static constexpr Place kPlacesPerBlock = 16;

  // By then the other relays have told what an asker asked of them at the same time.
  static constexpr Duration kMeshDelay = 150ms;

  // Zeroed `accounts` are empty. Their count is a power of two.
  Order(const State& state, std::span<ShareLine> accounts, const Cache& cache,
        const wire::Secret& key);

  // The place that the asker would have with so many datagrams more.
  Place place(const Asker& asker, uint32_t datagrams, Instant now) const;
  // Its place if it were alone at its address and in its prefix.
  Place own_place(const Asker& asker, Instant now) const;
  // Its place as a node within its share.
  Place due_place(const Asker& asker) const;
  // Notes a request. True if the asker would be over its share, unseen, had it asked as much of
  // every relay within the mesh's delay.
  bool outruns_mesh(const Asker& asker, uint32_t datagrams, Instant now) const;
  // A negative count refunds.
  void charge(const Asker& asker, int64_t datagrams, Instant now) const;
  // What another relay has reported.
  void charge(const wire::Taken& taken, Instant now) const;

  // Of the account of its socket for its purpose. The same at every relay.
  static uint64_t socket_name(const Asker& asker);

 private:
  // The terms of the accounts at one moment.
  struct Terms {
    Tariff tariff;
    uint64_t clock;
    uint64_t block_bytes;
  };
  Terms terms(Purpose purpose, int64_t bytes, Instant now) const;
  uint64_t own_debt(const Asker& asker, const Terms& terms) const;
  uint64_t network_debt(const Asker& asker, const Terms& terms) const;
  Place place_of(const Asker& asker, uint64_t own, uint64_t network, const Terms& terms) const;

  const State& state_;
  const Cache& cache_;
  Shares shares_;
};

}  // namespace tessera::fastpath
