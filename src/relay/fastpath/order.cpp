#include "fastpath/order.h"

#include <algorithm>

#include "wire/channel.h"

namespace tessera::fastpath {
namespace {

// Debts drain at this rate: a usual block in 47 s. For 15,000 that is 5% of eight ports.
constexpr int64_t kTrickleBytesPerS = 32'000;
constexpr int64_t kShareLifeUs = Order::kShareLife / 1us;
// Tiny blocks count as this large in a debt, and as a few datagrams in a share.
constexpr uint64_t kLeastBlockBytes = 100'000;
constexpr int64_t kLeastShareBytes = 16 * wire::kPieceBytes;
// An honest client that was cut off for a while takes this many old blocks at once.
constexpr uint64_t kBlocksAtOnce = 3;
// No debt grows beyond the last place.
constexpr uint64_t kMostBlocksOwed = kBlocksAtOnce + Order::kPlaces - Order::kBackground - 1;
// One pool key may serve this many machines.
constexpr int64_t kPoolShares = 16;

// Shares::Payer::realm. Newcomers cannot run up the debt of an address that they share with others.
enum Realm : uint8_t {
  kTicket,
  kSocket,
  kPace,
  kPoolNetwork,
  kSeniorNetwork,
  kJuniorNetwork,
  kRealms
};
constexpr uint8_t realm(Realm whose, Purpose purpose) {
  const int ledger = purpose == Purpose::old_block ? 1 : purpose == Purpose::forecast ? 2 : 0;
  return static_cast<uint8_t>(ledger * kRealms + whose);
}

uint64_t clock_at(Instant now) { return now.time_since_epoch() / 1us; }

// The quarter is for sketches, repair data and what is lost.
int64_t share_of(uint64_t block_bytes) {
  return std::max(static_cast<int64_t>(block_bytes) * 5 / 4, kLeastShareBytes);
}

int64_t bytes_of(const Asker& asker, int64_t datagrams) {
  return datagrams * wire::kPieceBytes / (asker.is_pool() ? kPoolShares : 1);
}

// An account of a block is full with one share.
Tariff tariff_of(int64_t bytes, int64_t share) {
  return {bytes * kShareLifeUs / share, kShareLifeUs, kShareLifeUs * (kMostBlocksOwed + 1)};
}
int64_t beyond_share(int64_t debt_us, int64_t share) {
  return std::max<int64_t>(debt_us - kShareLifeUs, 0) * share / kShareLifeUs;
}

}  // namespace

Order::Order(const State& state, std::span<ShareLine> accounts, const Cache& cache,
             const wire::Secret& key)
    : state_(state), cache_(cache), shares_(accounts.data(), accounts.size(), key) {}

uint64_t Order::socket_name(const wire::Endpoint& from) {
  return wire::siphash({}, tessera::bytes_of(from));
}

std::array<Order::Account, 2> Order::accounts_of(const Asker& asker) {
  return {{{asker.ticket.id, realm(kTicket, asker.purpose)},
           {socket_name(asker.from), realm(kSocket, asker.purpose)}}};
}

uint64_t Order::usual_bytes() const { return std::max(cache_.largest_bytes(), kLeastBlockBytes); }

int64_t Order::taken(Account account, BlockTag block, int64_t bytes, Instant now) const {
  const int64_t share = share_of(block.bytes);
  const uint64_t taken_us =
      shares_.of(block.hash)
          .debt(account.name, account.realm, tariff_of(bytes, share), clock_at(now));
  return static_cast<int64_t>(taken_us) * share / kShareLifeUs;
}

uint64_t Order::debt(Account account, int64_t bytes, Instant now) const {
  const auto to_time = [](int64_t owed) { return owed * (1s / 1us) / kTrickleBytesPerS; };
  const auto most = static_cast<int64_t>((kMostBlocksOwed + kBlocksAtOnce) * usual_bytes());
  const Tariff tariff{to_time(bytes), 0, static_cast<uint64_t>(to_time(most))};
  return shares_.debt(account.name, account.realm, tariff, clock_at(now)) * kTrickleBytesPerS /
         (1s / 1us);
}

uint64_t Order::network_excess(const Asker& asker, int64_t bytes, Instant now) const {
  const Realm whose = asker.is_pool()                                 ? kPoolNetwork
                      : state_.cohorts.of(asker.ticket.admitted) == 0 ? kSeniorNetwork
                                                                      : kJuniorNetwork;
  const int64_t share = share_of(asker.block.bytes > 0 ? asker.block.bytes : usual_bytes());
  const uint64_t debt_us = shares_.of(asker.block.hash)
                               .network_debt(asker.from, realm(whose, asker.purpose),
                                             tariff_of(bytes, share), clock_at(now));
  return beyond_share(static_cast<int64_t>(debt_us), share);
}

Place Order::place(const Asker& asker, uint32_t datagrams, Instant now) const {
  return place_by(accounts_of(asker), asker, datagrams, network_excess(asker, 0, now), now);
}

Place Order::local_place(const Asker& asker, uint32_t datagrams, Instant now) const {
  return place_by(std::array{accounts_of(asker).front()}, asker, datagrams,
                  network_excess(asker, 0, now), now);
}

Place Order::own_place(const Asker& asker, Instant now) const {
  return place_by(accounts_of(asker), asker, 0, 0, now);
}

Place Order::place_by(std::span<const Account> accounts, const Asker& asker, uint32_t datagrams,
                      uint64_t networks_debt, Instant now) const {
  const uint64_t block_bytes = usual_bytes();
  uint64_t own = 0;
  bool first_copy = asker.block.bytes > 0;
  for (const Account account : accounts) {
    int64_t more = bytes_of(asker, datagrams);
    if (asker.block.bytes > 0) {
      const int64_t left = share_of(asker.block.bytes) - taken(account, asker.block, 0, now);
      first_copy &= more <= left;
      more -= std::clamp<int64_t>(left, 0, more);
    }
    own = std::max(own, debt(account, 0, now) + more);
  }
  if (first_copy && own < block_bytes) own = 0;
  if (asker.purpose == Purpose::old_block) own -= std::min(own, kBlocksAtOnce * block_bytes);
  // Not by the network's debt: the thousands behind one address may all be honest.
  if (const uint64_t blocks = own / block_bytes; blocks >= kBlocksAtOnce)
    return std::min<uint64_t>(kBackground + blocks - kBlocksAtOnce, kPlaces - 1);
  const uint64_t owed = std::max(own, networks_debt);
  const uint64_t steps = owed * kPlacesPerBlock / block_bytes;
  const Place due = due_place(asker);
  if (due >= kLateBlocks) return steps < kPlacesPerBlock ? due : kBackground;
  if (asker.is_pool() && steps == 0) return kPools;
  return std::min<uint64_t>(due + steps, kLastNodes);
}

Place Order::due_place(const Asker& asker) const {
  if (asker.purpose == Purpose::forecast) return asker.is_pool() ? kPoolForecasts : kForecasts;
  if (asker.purpose == Purpose::late_block && !asker.is_pool()) return kLateBlocks;
  return place_by_age(asker.ticket) + (asker.purpose == Purpose::missed_block ? 1 : 0);
}

Place Order::place_by_age(const wire::Credential& ticket) const {
  const uint32_t cohort = state_.cohorts.of(ticket.admitted);
  return cohort == 0 ? kSeniors : kJuniors + cohort - 1;
}

bool Order::outruns_mesh(const Asker& asker, uint32_t datagrams, Instant now) const {
  if (asker.purpose == Purpose::forecast) return false;
  const int64_t at_once = std::max<int64_t>(
      share_of(cache_.largest_bytes()) / (1 + state_.peers_heard), wire::kMaxRequestBytes);
  constexpr int64_t kDelay = kMeshDelay / 1us;
  const Tariff time{bytes_of(asker, datagrams) * kDelay / at_once, kDelay, 2 * kDelay};
  return shares_.debt(socket_name(asker.from), kPace, time, clock_at(now)) > time.allowance;
}

bool Order::has_choice(const Asker& asker, Instant now) const {
  const auto [here, everywhere] = accounts_of(asker);
  return taken(everywhere, asker.block, 0, now) >
         taken(here, asker.block, 0, now) + kLeastShareBytes;
}

// A refund undoes a charge where it went, so it pays off no debt of another block.
uint64_t Order::pay(Account account, BlockTag block, int64_t bytes, Instant now) const {
  if (block.bytes == 0) return debt(account, bytes, now);
  const int64_t over = taken(account, block, 0, now) - share_of(block.bytes);
  if (bytes != 0) taken(account, block, bytes, now);
  return debt(account, std::max<int64_t>(over + bytes, 0) - std::max<int64_t>(over, 0), now);
}

// Whoever is over a share of their own is not charged to their neighbours.
void Order::charge(const Asker& asker, int64_t datagrams, Instant now) const {
  const int64_t bytes = bytes_of(asker, datagrams);
  uint64_t owed = 0;
  for (const Account account : accounts_of(asker)) owed |= pay(account, asker.block, bytes, now);
  if (owed == 0) network_excess(asker, bytes, now);
}

void Order::charge(const Usage& usage, Instant now) const {
  pay({usage.taken.socket, kSocket}, usage.block,
      int64_t{usage.taken.datagrams} * wire::kPieceBytes, now);
}

}  // namespace tessera::fastpath
