// Up to which height an exchange may count confirmations. No I/O.
//
// 1. A block is safe once two relays vouch for it: each says that at most Limits::dark_percent of
//    the mining power has not built on it, and names no close rival below it. The user must be
//    fresh, and have had the chain up to the tip.
// 2. Nothing above the fork of a close rival is safe, whatever was before. Each side has at least
//    two blocks, or it is an ordinary race. Headers suffice: they have cost as much as blocks.
//    So does two relays' word, for a branch that they have not judged, or that one of them hides.
// 3. Any other block waits, and a hold only says why.
//
// So the safe height falls only for a rival or a reorganisation. After a restart it is 0 until the
// relays have named their forks and the user has had the chain, since either may lower it.
#pragma once

#include "client/client.h"

namespace tessera::client {

struct Risk {
  struct Limits {
    double dark_percent = wire::kUsualLimitPercent;
    uint32_t rival_within = 3;  // at most wire::kForkWindow
  };
  struct Rival {
    ledger::Height fork_height = 0;  // of the last block that both chains have
    uint32_t length = 0;
    uint32_t behind = 0;  // the work that it lacks, in blocks like the tip

    bool operator==(const Rival&) const = default;
  };
  // Why the safe height stands still, once that is more than a delay. Of several it is the last.
  enum class Hold : uint8_t { none, dark_unknown, not_fresh, dark_mining, unlisted_mining, rival };
  static constexpr std::array kHolds{Hold::dark_unknown, Hold::not_fresh, Hold::dark_mining,
                                     Hold::unlisted_mining, Hold::rival};

  ledger::Height safe_height = 0;
  std::optional<uint32_t> dark_mining_percent;
  std::optional<Rival> rival;  // of the close ones, that with the lowest fork
  Hold hold = Hold::none;
  ledger::Hash tip{};  // on whose chain `safe_height` is

  bool operator==(const Risk&) const = default;
};
// The enumerator's name.
std::string_view to_string(Risk::Hold hold);
// A sentence, for a log.
std::string to_string(const Risk& risk);

class RiskWatch {
 public:
  // The relays' word comes a moment after `fresh`. To lack it for this long is a hold.
  static constexpr Duration kUnknownPatience = 10s;
  // So is a block that waits for longer than the relays need to say who is dark.
  static constexpr Duration kBlockPatience = wire::kDarkAfter + kUnknownPatience;
  // The client's own cut is a hold when a pool's is. It is `stale` within 5 s of that cut. Until
  // then it may be finding a way round a hijack, and the safe height only waits.
  static constexpr Duration kStuckPatience = wire::kDarkAfter - 5s;

  // What a host should keep across a restart. An older one is only more careful.
  struct Memory {
    ledger::Hash safe{};
    ledger::Height height = 0;
    uint32_t was_dark = 0;  // and the blocks that waited for that still do
    // The close rival, whose headers a restart may lose. No length: none. No end: the relays'.
    ledger::Hash rival_end{};
    ledger::Work rival_work{};
    ledger::Height rival_fork = 0;
    uint32_t rival_length = 0;

    bool operator==(const Memory&) const = default;
  };
  struct Sight {
    const ledger::HeaderTree& headers;
    const ledger::Entry& tip;
    std::optional<Status> status;  // the user's
    bool user_has_tip = true;      // and all below it
    std::optional<DarkMining> dark;
  };

  RiskWatch(const Risk::Limits& limits, const Memory& memory) : limits_(limits), memory_(memory) {}

  // Call it when the tip changes, and at least once a second. Nothing while the client starts.
  std::optional<Risk> update(const Sight& sight, Instant now);
  const Memory& memory() const { return memory_; }

 private:
  void find_rival(const Sight& sight);
  // Of the user's chain. Null if there is none.
  const ledger::Entry* vouched_by(const wire::Finding& finding, const Sight& sight) const;
  const ledger::Entry* vouched(const Sight& sight) const;
  ledger::Height settle_safe(const Sight& sight, const ledger::Entry* vouched);
  Risk::Hold hold_of(const Sight& sight, Instant now);

  const Risk::Limits limits_;
  Memory memory_;
  ledger::Hash tip_;
  size_t headers_ = 0;           // when the rival was looked for
  Instant forks_of_ = kLongAgo;  // the relays' word then
  std::optional<Risk::Rival> rival_;

  ledger::Height told_ = 0;
  Instant waits_since_ = kNever;  // for the safe height to rise
  Instant unknown_since_ = kNever;
  Instant stuck_since_ = kNever;
  bool was_fresh_ = false;
  bool has_heard_ = false;  // the relays' word, while fresh
  bool has_begun_ = false;
};

}  // namespace tessera::client
