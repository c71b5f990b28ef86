// The honest clients of a plan that this host runs, and all that they do and suffer in a run.
#pragma once

#include "check/verdict.h"
#include "lab_cli/blocks.h"
#include "lab_cli/output/progress.h"
#include "lab_cli/part.h"
#include "lab_cli/swarm_setup.h"
#include "lab_cli/transaction_feed.h"

namespace tessera::lab {

class Clients {
 public:
  // Starts the clients. The four references must outlive it. This, settle() and chains() are
  // steps that all parts take together.
  Clients(const scenario::Plan& plan, Blocks& blocks, const RunClock& clock, Part& part,
          const ClientOptions& options);

  // Waits until the clients are admitted and the pools have sent their mempools ahead, calling
  // `meanwhile` now and then. Returns how many clients some relay has not admitted by the limit.
  size_t settle(Instant limit, const std::function<void()>& meanwhile);
  // Who is joined to whom, by the neighbours that the clients know now.
  scenario::Chains chains(const scenario::Reach& reach);
  // Adds joins, hijacks, cuts and rebinds.
  void schedule_faults(Timeline& timeline);
  // Adds the submissions of the pools among them, and the lines that show each block's progress.
  void schedule_blocks(Timeline& timeline, const scenario::Reach& reach,
                       const scenario::Chains& chains);
  std::vector<wire::Endpoint> endpoints() { return swarm_.endpoints(); }

  // Ends the clients, and adds what they recorded and counted.
  void stop(check::History& history, check::Measurements& measured);

 private:
  void apply_hijacks(Duration at);
  void apply_cut(uint32_t client_class, Duration at);
  void submit(size_t index, swarm::ClientId pool);
  void collect();
  void record(const swarm::Record& seen);
  // What is the same on every host.
  void record_setting(check::History& history) const;

  const scenario::Plan& plan_;
  const Blocks& blocks_;
  const RunClock& clock_;
  Part& part_;
  ledger::ChainParams chain_;
  Rogues rogues_;
  swarm::Swarm swarm_;
  TransactionFeed transactions_;
  std::unordered_map<ledger::Hash, size_t> index_;  // Of the planned blocks.
  std::optional<Progress> progress_;
  std::vector<swarm::Record> early_;  // Taken before the clock was set.
  // Not a History: growing a vector of millions would hold up the timeline.
  std::deque<check::Record> history_;
  swarm::Counters at_first_block_;
};

}  // namespace tessera::lab
