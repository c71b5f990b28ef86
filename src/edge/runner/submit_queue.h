// Keeps submitted blocks in order. Within a lane, a block starts once the one before it has been
// delivered, carried or has ended, so a relay meets rivals in the order given. A child starts right
// behind its parent, since the client keeps those two in order. A block that is under way is not
// started twice: the second submitter shares the result.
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
  };

  void push(uint64_t lane, Submission submission);
  // A block to give to the client now, if there is one.
  std::optional<Submission> next();
  void delivered(const ledger::Hash& block);
  // Returns the handlers that wait for this block.
  std::vector<Runner::SubmitHandler> ended(const ledger::Hash& block);

 private:
  struct Lane {
    std::deque<Submission> waiting;
    std::optional<ledger::Hash> last_started;
  };
  struct UnderWay {
    bool delivered = false;
    std::vector<Runner::SubmitHandler> handlers;
  };
  bool is_open(const Lane& lane) const;

  std::map<uint64_t, Lane> lanes_;
  std::map<ledger::Hash, UnderWay> under_way_;
};

}  // namespace tessera::runner
