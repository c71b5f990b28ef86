// Where a relay could go on from by a snapshot: its peers' answers to an AskHistory that names no
// block. So what they say does not depend on what the relay holds. It does no I/O.
#pragma once

#include <span>

#include "snapshot/history_check.h"
#include "snapshot/protocol.h"

namespace tessera::snapshot {

class Offers {
 public:
  struct Deepest {
    uint32_t lowest_block = UINT32_MAX;  // just above the deepest snapshot that would help
    wire::RelayId maker = 0;
  };

  // The question's nonce is the name of the roster's snapshot, so no answer counts for another.
  void receive(wire::RelayId peer, const History& answer) { answers_[peer] = answer; }
  void keep_only(std::span<const wire::RelayId> peers) {
    std::erase_if(answers_,
                  [&](const auto& entry) { return std::ranges::count(peers, entry.first) == 0; });
  }

  bool continue_from(const ledger::Hash& digest) const {
    return std::ranges::any_of(answers_, [&](const auto& entry) {
      return entry.second.nonce == name_of(digest) && entry.second.continues_snapshot;
    });
  }
  // Nothing until each of these peers has answered.
  std::optional<Deepest> deepest(std::span<const wire::RelayId> peers) const {
    Deepest deepest;
    for (const wire::RelayId peer : peers) {
      const auto answer = answers_.find(peer);
      if (answer == answers_.end()) return std::nullopt;
      if (answer->second.lowest_block < deepest.lowest_block)
        deepest = {answer->second.lowest_block, peer};
    }
    return deepest;
  }

 private:
  std::map<wire::RelayId, History> answers_;
};

}  // namespace tessera::snapshot
