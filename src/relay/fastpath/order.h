// The one order in which a relay serves requests, pushes and old blocks.
//
// 1. Pools go first, then nodes by place, then blocks that are long overdue, forecasts, and
//    background work.
// 2. A node's place is its cohort by age (see Seniority), and one further back for each sixteenth
//    of a block that it owes. So newcomers cannot delay earlier clients, however many they are.
// 3. The first copy of each block, and a quarter more, from all relays together, is never a debt.
//    What is taken beyond that is, and only time pays it off. So an earlier crowd gets a block
//    about once before later clients are served. A debt of under a block costs a first copy no
//    place: an honest node runs up as much when a relay stalls, and it asks another.
// 4. Whoever owes three blocks is background work.
//
// Accounts are kept for the ticket, for the socket (address and port), and with room for a NAT for
// the address and its prefix; the greatest debt counts. Relays tell each other what each socket
// takes, since a client has a different ticket at each. An Order is a view of memory that both of a
// relay's processes share, and losing that memory only forgives the debts.
#pragma once

#include "fastpath/cache.h"
#include "fastpath/shares.h"
#include "fastpath/state.h"

namespace tessera::fastpath {

// The lowest is served first.
using Place = uint32_t;

// Old blocks and forecasts have debts of their own, so they cost no place for a new block.
enum class Purpose : uint8_t {
  new_block,     // the latest, or one that is not overdue
  missed_block,  // One place back, so that a crowd in wait cannot spend it against the tip.
  late_block,    // in the cache, but missed by over two deadlines
  old_block,     // from the store
  forecast,
};

struct Asker {
  const wire::Credential& ticket;
  const wire::Endpoint& from;  // proven
  Purpose purpose = Purpose::new_block;
  BlockTag block;

  bool is_pool() const { return ticket.epoch == 0; }
};

class Order {
 public:
  static constexpr Place kPools = 0;
  static constexpr Place kSeniors = 1;
  // The place between is for seniors that have missed a block. Behind newcomers they would miss the
  // next one too, since a client finishes what it has begun.
  static constexpr Place kJuniors = kSeniors + 2;
  static constexpr Place kLastNodes = 93;
  // Not given by place(): for requests that wait for other relays' reports, or to be withdrawn.
  static constexpr Place kUnconfirmed = kLastNodes + 1;
  static constexpr Place kLateBlocks = kUnconfirmed + 1;
  static constexpr Place kPoolForecasts = kLateBlocks + 1;
  static constexpr Place kForecasts = kPoolForecasts + 1;
  // From here on, the least debt first.
  static constexpr Place kBackground = kForecasts + 1;
  static constexpr Place kPlaces = kBackground + 8;
  // Background work, and old blocks, get this part of the port at most. At full rate they would
  // take the cores that the next block's validation and pushes need.
  static constexpr double kBackgroundPart = 0.25;

  // Each cohort is an eighth larger than the last. So one block too many counts like six times as
  // many older tickets, and a crowd just ahead of a client gains a few sixteenths by its age.
  static constexpr Place kPlacesPerBlock = 16;

  // Pushes run no further ahead of the port than this. It is more than the fast path's lead, so
  // they go before all requests but pools'; and little enough that no answer waits long in the
  // kernel's queue behind them.
  static constexpr Duration kPushLead = 7ms;

  // By then the other relays have told what an asker asked of them at the same time.
  static constexpr Duration kMeshDelay = 150ms;

  // A share that has been taken comes back in this time, which frees its account for later blocks.
  static constexpr Duration kShareLife = 3 * kDeadline;

  // Zeroed `accounts` are empty. Their count is a power of two.
  Order(const State& state, std::span<ShareLine> accounts, const Cache& cache,
        const wire::Secret& key);

  // The place that the asker would have with so many datagrams more.
  Place place(const Asker& asker, uint32_t datagrams, Instant now) const;
  // The same by its ticket alone, which is by what it has asked of this relay.
  Place local_place(const Asker& asker, uint32_t datagrams, Instant now) const;
  // The place that it has now, whatever its network owes.
  Place own_place(const Asker& asker, Instant now) const;
  // Its place if it owed nothing.
  Place due_place(const Asker& asker) const;
  // The same for a node and a new block.
  Place place_by_age(const wire::Credential& ticket) const;
  // Notes a request. True if the asker would be over its share, unseen, had it asked as much of
  // every relay within the mesh's delay.
  bool outruns_mesh(const Asker& asker, uint32_t datagrams, Instant now) const;
  // Other relays have told that it has asked them for this block too.
  bool has_choice(const Asker& asker, Instant now) const;
  // A negative count refunds.
  void charge(const Asker& asker, int64_t datagrams, Instant now) const;
  // What another relay has reported.
  void charge(const Usage& usage, Instant now) const;

  // The same at every relay.
  static uint64_t socket_name(const wire::Endpoint& from);

 private:
  // Who pays: a ticket or a socket.
  struct Account {
    uint64_t name;
    uint8_t realm;
  };
  static std::array<Account, 2> accounts_of(const Asker& asker);
  Place place_by(std::span<const Account> accounts, const Asker& asker, uint32_t datagrams,
                 uint64_t networks_debt, Instant now) const;
  // Returns what is owed afterwards.
  uint64_t pay(Account account, BlockTag block, int64_t bytes, Instant now) const;
  uint64_t usual_bytes() const;
  // Enters the bytes, and returns how much of the block the account has taken lately.
  int64_t taken(Account account, BlockTag block, int64_t bytes, Instant now) const;
  // Enters the bytes, and returns what is owed.
  uint64_t debt(Account account, int64_t bytes, Instant now) const;
  uint64_t network_excess(const Asker& asker, int64_t bytes, Instant now) const;

  const State& state_;
  const Cache& cache_;
  Shares shares_;
};

}  // namespace tessera::fastpath
