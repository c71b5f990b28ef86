// Asks the relays which body of a block is valid, for this client's downloads (see Bodies) and for
// those that it serves. A relay signs its answer, so that may come by any way.
//
// 1. A question has this client's own doubts, in half of its places if others wait, and then those
//    of the networks that have had fewest. There are four a second at most.
// 2. Own doubts are asked again by Retry. Askers repeat theirs, and nothing is kept for them but
//    their Places, so a lying relay's answer hides no other's.
// 3. A block is asked on by eight servers at most, which ends a loop.
#pragma once

#include "neighbours/bodies.h"
#include "neighbours/places.h"

namespace tessera::neighbours {

class SizeQuestions {
 public:
  using Send = std::function<void(const wire::AskSizes&, Instant now)>;

  SizeQuestions(const Setup& setup, Bodies& bodies, Send send)
      : setup_(setup), bodies_(bodies), send_(std::move(send)) {}

  void on_ask(const wire::Channel& asker, const wire::AskSizes& ask, Instant now);
  // Checks it, if it is of use. Returns the askers to whom it is to be passed down.
  std::vector<wire::Channel> on_answer(ByteView signed_sizes, Instant now);
  // Call it after the downloads have advanced.
  Instant advance(Instant now);

 private:
  using Blocks = decltype(wire::AskSizes::blocks);
  struct Asker {
    wire::Channel channel;
    wire::AskSizes ask;
    Instant expires;
    bool asked_on = false;
    uint64_t told = 0;  // Bit I: it has been passed relay I's answer.
  };

  Blocks choose(std::vector<Bodies::Doubt> doubts, size_t most);
  void add_askers(wire::AskSizes& question, Instant now);

  const Setup& setup_;
  Bodies& bodies_;
  Send send_;
  Places<Asker> askers_{128};
  Usage asked_on_{10s};
  std::vector<ledger::Hash> doubted_;  // as of the last advance()
  transfer::Retry retry_;
  Instant sent_ = kLongAgo;
};

}  // namespace tessera::neighbours
