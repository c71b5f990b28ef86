// Finds out whether a relay is stranded: behind peers that have all dropped the blocks it needs.
//
// A relay whose tip stands still asks each peer that is ahead whether it can go on from any of a
// few of the relay's own blocks. An answer counts only if the one just below that peer's oldest was
// among them, since a fork may lie between any two others. It takes a "no" from every peer, so a
// full disk or a bad link never passes for this, and a relay never gives up its blocks while a peer
// could continue them. It does no I/O and reads no clock.
#pragma once

#include <functional>
#include <map>

#include "base/time.h"
#include "wire/channel.h"
#include "wire/messages.h"

namespace tessera::snapshot {

struct AskHistory {
  static constexpr wire::Type kType = wire::Type::ask_history;
  uint64_t nonce = 0;
  wire::List<ledger::Hash, 24> blocks;  // the tip and some other held blocks, or see offers.h
  ledger::Hash snapshot{};              // the block of the roster's snapshot
  TESSERA_FIELDS(nonce, blocks, snapshot)
};

struct History {
  static constexpr wire::Type kType = wire::Type::history;
  uint64_t nonce = 0;
  bool continues = false;  // It holds every block after one of those named.
  bool continues_snapshot = false;
  uint32_t lowest_block = 0;
  TESSERA_FIELDS(nonce, continues, continues_snapshot, lowest_block)
};

class HistoryCheck {
 public:
  // No block may be accepted for this long, and questions are repeated as often.
  static constexpr Duration kPeriod = 1s;

  struct Situation {
    ledger::Hash tip;
    uint64_t accepted = 0;                   // Blocks on any branch.
    std::vector<wire::RelayId> peers_ahead;  // of those that are heard
  };
  struct Stranded {
    uint32_t lowest_block = 0;  // that any of the peers has
  };
  // The question must name the block below the height `lowest_block`, if the relay has one.
  using Ask = std::function<void(wire::RelayId peer, uint64_t nonce, uint32_t lowest_block)>;

  explicit HistoryCheck(uint64_t seed) : nonce_(seed) {}

  // Call it a few times in each period.
  void observe(Situation situation, Instant now, const Ask& ask);
  void receive(wire::RelayId peer, const History& answer);
  std::optional<Stranded> stranded() const;

 private:
  uint64_t nonce_for(uint32_t lowest_block) const {
    return nonce_ + (uint64_t{lowest_block} << 32);
  }

  Situation situation_;
  uint64_t nonce_;
  Instant ask_at_ = kNever;
  std::map<wire::RelayId, uint32_t> lowest_blocks_;
  std::map<wire::RelayId, History> answers_;
};

}  // namespace tessera::snapshot
