// Finds out whether a relay is stranded: behind peers that have all dropped the blocks it needs.
//
// A relay whose tip stands still asks each peer that is ahead whether it can go on from any of a
// few of the relay's own blocks. Only a "no" from every one of them counts, so a full disk or a bad
// link never passes for this, and a relay never gives up its blocks while a peer could continue
// them. It does no I/O and reads no clock.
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
  wire::List<ledger::Hash, 24> blocks;  // the tip, and ancestors ever further apart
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
  // The tip must stand still for this long, and questions are repeated as often.
  static constexpr Duration kPeriod = 1s;

  struct Situation {
    ledger::Hash tip;
    ledger::Hash snapshot;
    std::vector<wire::RelayId> peers_ahead;  // of those that are heard
  };
  struct Stranded {
    uint32_t lowest_block = 0;  // that any of the peers has
    bool snapshot_helps = false;
  };
  using Ask = std::function<void(wire::RelayId peer, uint64_t nonce)>;

  explicit HistoryCheck(uint64_t seed) : nonce_(seed) {}

  // Call it a few times in each period.
  void observe(Situation situation, Instant now, const Ask& ask);
  void receive(wire::RelayId peer, const History& answer);
  std::optional<Stranded> stranded() const;

 private:
  Situation situation_;
  uint64_t nonce_;
  Instant ask_at_ = kNever;
  std::map<wire::RelayId, History> answers_;
};

}  // namespace tessera::snapshot
