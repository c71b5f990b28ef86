// Gets from the peers the claims that this relay has missed, while it was down or cut off, or with
// its disk.
//
// 1. It asks each peer that it hears, once for each height at which it has no signed claim.
// 2. A signed claim needs one peer. Any other needs two that agree.
// 3. Each peer's first answers also say where its window ends, and which forks it names.
//
// It does no I/O and reads no clock.
#pragma once

#include "overview/mining.h"

namespace tessera::overview {

// For the claims on a peer's best chain.
struct AskMiners {
  static constexpr wire::Type kType = wire::Type::ask_miners;
  ledger::Height from = 0;

  TESSERA_FIELDS(from)
};

struct Miners {
  static constexpr wire::Type kType = wire::Type::miners;
  ledger::Height from = 0;
  ledger::Height next = 0;  // It has no other claim between the two.
  bool is_last = false;
  ledger::Height top = 0;  // of its window
  wire::Forks forks{};
  wire::List<Claim, 10> claims;

  TESSERA_FIELDS(from, next, is_last, top, forks, claims)
};

class MinersExchange {
 public:
  // A window's pages take that long from a peer that is 200 ms away.
  static constexpr Duration kPatience = 60s;
  // Whether the claim's pool has signed it. Nothing if that cannot be checked at the moment.
  using Verify = std::function<std::optional<bool>(const Claim&)>;

  explicit MinersExchange(Mining& mining) : mining_(mining) {}

  Miners answer(const AskMiners& ask, const Chain& chain) const;
  void on_answer(wire::RelayId peer, const Miners& page, const Chain& chain, const Verify& verify);
  // Call it for each peer that is heard, while the relay listens.
  std::optional<AskMiners> take_question(wire::RelayId peer, const Chain& chain, Instant now);
  // That peer's first answers are still coming.
  bool awaits(wire::RelayId peer, Instant now) const;

 private:
  struct Reading {
    Instant began;
    ledger::Height next = 0;
    Instant ask_at = kLongAgo;
    std::optional<wire::Forks> forks{};  // of its first answer
    bool was_whole = false;
  };
  struct Vote {
    wire::PoolMark pool = 0;
    wire::SiteMark site = 0;

    bool operator==(const Vote&) const = default;
  };

  void follow(const Chain& chain);
  void vote(wire::RelayId peer, Claim claim);

  Mining& mining_;
  std::map<wire::RelayId, Reading> readings_;
  std::map<std::pair<ledger::Height, ledger::Hash>, std::map<wire::RelayId, Vote>> votes_;
  ledger::Hash tip_;  // of the chain that the readings are of
  bool had_older_ = false;
};

}  // namespace tessera::overview
