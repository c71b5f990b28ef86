// Which clients hold each planned block's transactions, and when the pools send them ahead.
#pragma once

#include "lab_cli/blocks.h"
#include "lab_cli/timeline.h"
#include "scenario/chains.h"
#include "swarm/swarm.h"

namespace tessera::lab {

class TransactionFeed {
 public:
  // Makes the valid blocks known to the swarm, which must not have started. All three must
  // outlive it.
  TransactionFeed(const scenario::Plan& plan, const Blocks& blocks, swarm::Swarm& swarm);

  void schedule(Timeline& timeline, const scenario::Reach& reach, const scenario::Chains& chains);

 private:
  void withhold_transactions(const std::vector<scenario::Spans>& online);
  void schedule_block(size_t index, Timeline& timeline);

  const scenario::Plan& plan_;
  const Blocks& blocks_;
  swarm::Swarm& swarm_;
};

}  // namespace tessera::lab
