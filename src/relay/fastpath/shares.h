// Who has had more than a fair share, judged by ticket, address and prefix in fixed memory. The
// gate counts packets with it and Order bytes. This file uses no library.
//
// Each account is a debt that drains as a clock advances. The table is set-associative, and a new
// account replaces the smallest debt of its line: heavy users stay, and a full table errs only
// towards mercy. Accounts are found by a keyed hash, so no one can aim at another's. A race between
// writers may lose a charge, and nothing worse.
#pragma once

#include "wire/envelope.h"

namespace tessera::fastpath {

struct alignas(64) ShareLine {
  struct Account {
    uint64_t tag;
    uint64_t clear_at;  // the clock's reading when the debt will be gone
  };
  Account accounts[4];
};

// Whose accounts a charge goes to. Those of different realms are apart, so that newcomers cannot
// run up the debt of an address that they share with a senior.
struct Payer {
  uint64_t id;
  wire::Endpoint from;
  uint8_t realm;
  bool proven;  // An address that may be forged is not charged.
};

struct Tariff {
  int64_t cost;        // in the clock's units; 0 only looks, and a negative cost refunds
  uint64_t allowance;  // a greater debt is over the share
  uint64_t ceiling;    // no debt grows beyond this
};

class Shares {
 public:
  // An address (for IPv6, a /64) has the share of 256 tickets, which is room for a large NAT. A /24
  // or /48 has that of 2,048.
  static constexpr int kAddressShift = 8;
  static constexpr int kPrefixShift = 11;

  // `count` is a power of two.
  constexpr Shares(ShareLine* lines, uint64_t count, const wire::Secret& key)
      : lines_(lines), mask_(count - 1), key_(key) {}

  // Other accounts, in the same table.
  constexpr Shares of(uint64_t subject) const {
    return {lines_, mask_ + 1, {key_.k0 ^ subject, key_.k1}};
  }

  // Returns whether the payer is over a share after the charge. A ticket that is over its own is
  // not charged to its neighbours.
  constexpr bool charge(const Payer& payer, const Tariff& tariff, uint64_t clock) const {
    return debt(payer.id, payer.realm, tariff, clock) > tariff.allowance ||
           (payer.proven &&
            network_debt(payer.from, payer.realm, tariff, clock) > tariff.allowance);
  }

  // Charges one account, and returns its debt. `shift` scales the cost.
  constexpr uint64_t debt(uint64_t name, uint8_t realm, const Tariff& tariff, uint64_t clock,
                          int shift = 0) const {
    const uint64_t tag =
        wire::SipHash(key_).add(name).add(uint64_t{realm} << 16 | shift).finish(16);
    ShareLine::Account* account = lines_[tag & mask_].accounts;
    for (ShareLine::Account& other : lines_[tag & mask_].accounts) {
      if (other.tag == tag || other.clear_at < account->clear_at) account = &other;
      if (other.tag == tag) break;
    }
    const uint64_t clear_at = account->tag == tag ? account->clear_at : 0;
    uint64_t owed = (clear_at > clock ? clear_at - clock : 0) + (tariff.cost >> shift);
    if (static_cast<int64_t>(owed) < 0) owed = 0;
    if (owed > tariff.ceiling) owed = tariff.ceiling;
    if (tariff.cost != 0) *account = {tag, clock + owed};
    return owed;
  }

  // Charges an address and, unless that is over its share, its prefix. Returns the greater debt.
  constexpr uint64_t network_debt(const wire::Endpoint& from, uint8_t realm, const Tariff& tariff,
                                  uint64_t clock) const {
    const uint64_t high = wire::address_word(from, 0);
    const uint64_t low = wire::address_word(from, 1);
    const bool ipv4 = high == 0;
    const uint64_t address = ipv4 ? low : high;
    const uint64_t of_address = debt(address, realm, tariff, clock, kAddressShift);
    if (of_address > tariff.allowance) return of_address;
    const uint64_t prefix = address & (ipv4 ? kFirstSevenBytes : kFirstSixBytes);
    const uint64_t of_prefix = debt(prefix, realm, tariff, clock, kPrefixShift);
    return of_prefix > of_address ? of_prefix : of_address;
  }

 private:
  static constexpr uint64_t kFirstSevenBytes = ~uint64_t{0} >> 8;
  static constexpr uint64_t kFirstSixBytes = ~uint64_t{0} >> 16;

  ShareLine* lines_;
  uint64_t mask_;
  wire::Secret key_;
};

}  // namespace tessera::fastpath
