#include "fastpath/order.h"

#include <algorithm>

#include "wire/channel.h"

namespace tessera::fastpath {
namespace {

// The quarter is for sketches, repair data and what is lost.
constexpr uint64_t share_of(uint64_t block_bytes) { return block_bytes * 5 / 4; }
// Debts also drain by themselves: a usual block in 47 s. For 15,000 that is 5% of eight ports.
constexpr uint64_t kTrickleBytesPerS = 32'000;
// Tiny blocks count as this large.
constexpr uint64_t kLeastBlockBytes = 100'000;
// An honest client that was cut off for a while takes this many blocks at once.
constexpr uint64_t kBlocksAtOnce = 3;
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
  return static_cast<uint8_t>(purpose) * kRealms + whose;
}

int64_t cost_of(const Asker& asker, int64_t datagrams) {
  return datagrams * wire::kPieceBytes / (asker.is_pool() ? kPoolShares : 1);
}

}  // namespace

Order::Order(const State& state, std::span<ShareLine> accounts, const Cache& cache,
             const wire::Secret& key)
    : state_(state), cache_(cache), shares_(accounts.data(), accounts.size(), key) {}

uint64_t Order::socket_name(const Asker& asker) {
  return wire::siphash({}, bytes_of(asker.from)) + static_cast<uint8_t>(asker.purpose);
}

// A share that was not taken while its block was due is gone, so a crowd cannot save up.
Order::Terms Order::terms(Purpose purpose, int64_t bytes, Instant now) const {
  const Cache::Volume volume = cache_.volume();
  const uint64_t block_bytes = std::max(volume.largest_bytes, kLeastBlockBytes);
  const uint64_t share = purpose == Purpose::new_block
                             ? share_of(std::max(volume.due_bytes, kLeastBlockBytes))
                         : purpose == Purpose::missed_block ? share_of(block_bytes)
                         : purpose == Purpose::forecast     ? wire::kMostForecastBytes
                                                            : kBlocksAtOnce * block_bytes;
  // No debt grows beyond the last place.
  const uint64_t ceiling = share + (kBlocksAtOnce + kPlaces - kBackground - 1) * block_bytes;
  return {{bytes, share, ceiling},
          share_of(volume.past_bytes) + now.time_since_epoch() / 1s * kTrickleBytesPerS,
          block_bytes};
}

uint64_t Order::own_debt(const Asker& asker, const Terms& terms) const {
  return std::max(
      shares_.debt(asker.ticket.id, realm(kTicket, asker.purpose), terms.tariff, terms.clock),
      shares_.debt(socket_name(asker), kSocket, terms.tariff, terms.clock));
}

uint64_t Order::network_debt(const Asker& asker, const Terms& terms) const {
  const Realm whose = asker.is_pool()                                 ? kPoolNetwork
                      : state_.cohorts.of(asker.ticket.admitted) == 0 ? kSeniorNetwork
                                                                      : kJuniorNetwork;
  return shares_.network_debt(asker.from, realm(whose, asker.purpose), terms.tariff, terms.clock);
}

Place Order::place_of(const Asker& asker, uint64_t own, uint64_t network,
                      const Terms& terms) const {
  const auto excess = [&](uint64_t debt) { return debt - std::min(debt, terms.tariff.allowance); };
  // Not by the network's debt: the thousands behind one address may all be honest.
  if (const uint64_t blocks = excess(own) / terms.block_bytes; blocks >= kBlocksAtOnce) {
    return std::min<uint64_t>(kBackground + blocks - kBlocksAtOnce, kPlaces - 1);
  }
  const uint64_t steps = excess(std::max(own, network)) * kPlacesPerBlock / terms.block_bytes;
  if (asker.purpose == Purpose::forecast) return steps == 0 ? kForecasts : kBackground;
  if (asker.is_pool() && steps == 0) return kPools;
  return std::min<uint64_t>(due_place(asker) + steps, kForecasts - 1);
}

Place Order::due_place(const Asker& asker) const {
  if (asker.purpose == Purpose::forecast) return kForecasts;
  return kSeniors + state_.cohorts.of(asker.ticket.admitted) +
         (asker.purpose == Purpose::missed_block ? 1 : 0);
}

Place Order::place(const Asker& asker, uint32_t datagrams, Instant now) const {
  const Terms current = terms(asker.purpose, 0, now);
  return place_of(asker, own_debt(asker, current) + cost_of(asker, datagrams),
                  network_debt(asker, current), current);
}

Place Order::own_place(const Asker& asker, Instant now) const {
  const Terms current = terms(asker.purpose, 0, now);
  return place_of(asker, own_debt(asker, current), 0, current);
}

bool Order::outruns_mesh(const Asker& asker, uint32_t datagrams, Instant now) const {
  if (asker.purpose == Purpose::forecast) return false;
  const uint64_t at_once = std::max<uint64_t>(
      share_of(cache_.volume().largest_bytes) / (1 + state_.peers_heard), wire::kMaxRequestBytes);
  const uint64_t delay = kMeshDelay / 1us;
  const Tariff time{static_cast<int64_t>(cost_of(asker, datagrams) * delay / at_once), delay,
                    2 * delay};
  return shares_.debt(socket_name(asker), kPace, time, now.time_since_epoch() / 1us) >
         time.allowance;
}

// Whoever is over a share of their own is not charged to their neighbours.
void Order::charge(const Asker& asker, int64_t datagrams, Instant now) const {
  const Terms current = terms(asker.purpose, cost_of(asker, datagrams), now);
  if (own_debt(asker, current) <= current.tariff.allowance) network_debt(asker, current);
}

void Order::charge(const wire::Taken& taken, Instant now) const {
  const Terms current =
      terms(Purpose::new_block, int64_t{taken.datagrams} * wire::kPieceBytes, now);
  shares_.debt(taken.socket, kSocket, current.tariff, current.clock);
}

}  // namespace tessera::fastpath
