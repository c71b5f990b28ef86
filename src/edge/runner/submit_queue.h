// Keeps submitted blocks in order. Within a lane, a block starts once the one before it has been
// delivered, carried or has ended, so a relay meets rivals in the order given. A child starts right
// behind its parent, since the client keeps those two in order. A pool's own block does not wait
// for foreign ones, which in a hijack wait for it.
//
// A block is under way once at a time, on the terms of one of its submitters. If it is saved or
// rejected, all are told. If it times out, it starts again for the newest whose own time is not up.
#pragma once

#include <deque>
#include <map>
#include <utility>

#include "runner/runner.h"

namespace tessera::runner {

class SubmitQueue {
 public:
  struct Submission {
    ledger::BlockPtr block;
    client::SubmitOptions options;
    Runner::SubmitHandler done;
    // What is under way on other terms ends for it.
    bool takes_over = false;
  };

  void push(uint64_t lane, Submission submission);
  // A block to give to the client now, if there is one. One that `takes_over` is to be withdrawn
  // there instead, and comes again once it has ended.
  std::optional<Submission> next(Instant now);
  void delivered(const ledger::Hash& block);
  // The time of its present submitters is up.
  void withdraw(const ledger::Hash& block);
  // Returns the handlers whose result this is.
  std::vector<Runner::SubmitHandler> ended(const client::SubmitResult& result, Instant now);

 private:
  struct Lane {
    std::deque<Submission> waiting;
    std::optional<ledger::Hash> last_started;
  };
  struct Submitter {
    Submission terms;
    Instant until;
  };
  struct UnderWay {
    bool delivered = false;
    std::vector<Submitter> submitters;  // the newest last
  };
  bool is_open(const Lane& lane) const;

  std::map<uint64_t, Lane> lanes_;
  std::map<ledger::Hash, UnderWay> under_way_;
  std::deque<ledger::Hash> to_restart_;
};

}  // namespace tessera::runner
