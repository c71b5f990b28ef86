#include "slowpath/intake/ration.h"

namespace tessera::slowpath {
namespace {

constexpr Duration kCommonBurst = 1s;
constexpr Duration kReserveBurst = 4s;

struct Account {
  uint8_t level = 0;
  uint64_t name = 0;
  int64_t parts = 1;  // It earns one of so many parts of the budget.
  Duration burst = kReserveBurst;
};

bool charge(const fastpath::Shares& shares, const Party& party, const Account& account,
            Duration cost, Instant now) {
  const auto realm = static_cast<uint8_t>(account.level << 2 | static_cast<uint8_t>(party.kind));
  const auto clock = static_cast<uint64_t>(now.time_since_epoch() / 1ns);
  const auto burst = static_cast<uint64_t>(account.burst / 1ns);
  const bool had_room = shares.debt(account.name, realm, {0, burst, 2 * burst}, clock) <= burst;
  shares.debt(account.name, realm, {cost / 1ns * account.parts, burst, 2 * burst}, clock);
  return had_room;
}

}  // namespace

bool Ration::charge_common(const Asker& asker, Duration cost, Instant now) const {
  return charge(shares_, asker.party, {.burst = kCommonBurst}, cost, now);
}

// Whoever is over its own part is not charged to the wider groups.
bool Ration::charge_reserve(const Asker& asker, Duration cost, Instant now) const {
  const Party& party = asker.party;
  const auto within = [&](const Account& account) {
    return charge(shares_, party, account, cost, now);
  };
  const Account network{3, party.network, 16};
  const Account all{6};
  if (!party.is_node()) return within(network) && within(all);
  return within({1, party.ticket, 256}) && within({2, party.host, 64}) && within(network) &&
         within({4, party.allocation, 4}) &&
         (!asker.block || within({5, Reader(asker.block->bytes).get<uint64_t>(), 2})) &&
         within(all);
}

bool Ration::allows(const Asker& asker, Instant now) const {
  return charge_common(asker, 0s, now) || (asker.has_reserve && charge_reserve(asker, 0s, now));
}

void Ration::spend(const Asker& asker, Duration cost, Instant now) {
  if (asker.has_reserve && !charge_common(asker, 0s, now)) {
    charge_reserve(asker, cost, now);
  } else {
    charge_common(asker, cost, now);
  }
}

}  // namespace tessera::slowpath
