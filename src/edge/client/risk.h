// Up to which height an exchange may count confirmations. No I/O.
//
// A credit cannot be taken back, and a partition shows only after it has begun. So a block is not
// safe for want of bad news. It becomes so only on good news that is later than the block:
//
// 1. The relays have heard from all but Limits::dark_percent of the mining power since it came.
// 2. The user is fresh, and has had the chain up to the tip.
// 3. A pool that has been away may have a branch to send. So once too much has been unheard for
//    6 s or more, a block waits half as long again. So do all for
//    kCatchingUp after the client has not been fresh, in which it learns of the side branches.
// 4. Nothing above the fork of a close rival is safe, whatever was before. Each side has at least
//    two blocks, or it is an ordinary race. Headers suffice: they have cost as much as blocks.
//    So does the relays' word, for a branch that they have not judged, or that one of them hides.
//
// So the safe height follows the tip by 3 to 5 s, and falls only for a rival or a reorganisation.
// After a restart it is 0 until the user has had the chain, since it may be on another branch.
// Limits: a pool that stays in touch and mines in secret, and power that no pool of the roster has,
// cannot be seen. See journal/safe-height.md.
#pragma once

#include <deque>

#include "client/client.h"

namespace tessera::client {

struct Risk {
  struct Limits {
    // With a fifth of the power, a branch overtakes six blocks in 1.4 tries of 100.
    double dark_percent = 20;
    uint32_t rival_within = 3;  // at most wire::kForkWindow
  };
  struct Rival {
    ledger::Height fork_height = 0;  // of the last block that both chains have
    uint32_t length = 0;
    uint32_t behind = 0;  // the work that it lacks, in blocks like the tip

    bool operator==(const Rival&) const = default;
  };
  // Why the safe height stands still, once that is more than a delay. Of several it is the last.
  enum class Hold : uint8_t { none, dark_unknown, not_fresh, dark_mining, rival };
  static constexpr std::array kHolds{Hold::dark_unknown, Hold::not_fresh, Hold::dark_mining,
                                     Hold::rival};

  ledger::Height safe_height = 0;
  std::optional<uint32_t> dark_mining_percent;
  std::optional<Rival> rival;  // of the close ones, that with the lowest fork
  Hold hold = Hold::none;

  bool operator==(const Risk&) const = default;
};
// The enumerator's name.
std::string_view to_string(Risk::Hold hold);
// A sentence, for a log.
std::string to_string(const Risk& risk);

class RiskWatch {
 public:
  static constexpr Duration kCatchingUp = 2s;
  // The relays' word comes a moment after `fresh`. To lack it for this long is a hold, and so is
  // a word that is late for a block by as much.
  static constexpr Duration kUnknownPatience = 10s;
  // The client's own cut is a hold when a pool's is, after 20 s. It is `stale` within 5 s of those.
  // Until then it may be finding a way round a hijack, and the safe height only waits.
  static constexpr Duration kStuckPatience = wire::kUnheardFor.back() - 5s;

  // What a host should keep across a restart. An older one is only more careful.
  struct Memory {
    ledger::Hash safe{};
    ledger::Height height = 0;
    uint32_t was_dark = 0;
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
  struct Tip {
    ledger::Hash hash;
    Instant came;
    Instant safe_at = kNever;  // It is known once rule 1 is met.
  };

  void note_tip(const Sight& sight, Instant now);
  void find_rival(const Sight& sight);
  void note_dark(const DarkMining& dark, Instant now);
  void take_vouched(const Sight& sight, const DarkMining& dark, Instant now);
  ledger::Height settle_safe(const Sight& sight, bool may_rise);

  const Risk::Limits limits_;
  Memory memory_;
  ledger::Hash tip_;
  size_t headers_ = 0;                   // when the rival was looked for
  Instant forks_of_ = kLongAgo;          // the relays' word then
  std::deque<Tip> waiting_;              // for rule 1
  std::optional<ledger::Hash> vouched_;  // by it; it may have left the best chain
  std::optional<Risk::Rival> rival_;

  // By rule 3: for the blocks that meet rule 1 from now on, and for all.
  Instant calm_from_ = kLongAgo;
  Instant held_until_ = kLongAgo;
  Instant caught_up_at_ = kLongAgo;
  ledger::Height told_ = 0;
  Instant unknown_since_ = kNever;
  Instant stuck_since_ = kNever;  // for want of freshness or of the word, by turns
  bool was_fresh_ = false;
  bool has_heard_ = false;  // of the dark share
  bool has_begun_ = false;
};

}  // namespace tessera::client
