// What a bridge has gained, block by block, in its state directory, so that it outlives restarts.
//
// There is a file for each day, gains/YYYY-MM-DD.jsonl, with a line for each thing learnt about a
// block: under 2 MB a day. Nothing depends on it, so it is never synced, and a disk that is full or
// stands still loses lines and holds nothing up.
//
// A clock may be wrong, so a file is deleted only if the chain too has grown by kKept since.
#pragma once

#include <filesystem>

#include "base/time.h"
#include "bridge/quota.h"
#include "ledger/params.h"
#include "runner/worker.h"

namespace tessera::bridge {

struct Gain {
  ledger::Hash block;
  WallTime time;  // when the first thing was learnt
  std::optional<ledger::Height> height;
  uint32_t interval_s = 0;           // The chain's. It comes with the height.
  std::optional<bool> bridge_first;  // as in Arrivals
  // From the relays' announcement to that of --compare-peer. Negative if the peer was first.
  std::optional<Duration> peer_lead;
  // How long the pool had an instant template on it before a node had it. Negative if that was
  // called off.
  std::optional<Duration> instant;
  // What that template paid, and the fees of the node's first on the same tip.
  std::optional<ledger::Amount> reward;
  std::optional<ledger::Amount> instant_fees;
  std::optional<ledger::Amount> nodes_fees;
  // From the end of the loan until the pool got another template.
  std::optional<Duration> kept;
};

class GainLog {
 public:
  static constexpr std::chrono::days kKept{90};

  // With no `state`, it keeps nothing.
  explicit GainLog(const std::filesystem::path& state);

  // What is set adds to what is known of that block.
  void add(const Gain& gain);

  // The blocks from then on, oldest first. Lines that cannot be read are skipped. Throws InputError
  // if there is no such directory.
  static std::vector<Gain> read(const std::filesystem::path& state, WallTime since);

 private:
  void write(const Gain& gain);
  void delete_old(const Gain& newest) const;

  const std::filesystem::path folder_;
  Quota waiting_{4096, 4096};
  // Used by the writer alone.
  std::filesystem::path sound_;  // The last write to this file has succeeded.
  std::filesystem::path swept_;  // Old files were last deleted while this one was written.
  bool failing_ = false;
  std::optional<runner::Worker> writer_;
};

}  // namespace tessera::bridge
