// What has been learned of a token bucket on a link: a policer, or a shaper that saves up credit.
//
// A bucket passes the start of a reply at the wire's speed and drops its end, so the spacing of a
// reply says nothing of its rate. The place of the losses does: chance spares no part of a reply.
//
// 1. Replies are judged in *rounds*, each of those that were asked for since the last.
// 2. A round is *cut* if what came of it lies nearer to the replies' starts than chance explains.
//    The rate then falls to a little over what passed. If that does not help, a reply is also kept
//    to the most that one has brought.
// 3. After a whole round the rate grows. After several, or a minute, the limits are forgotten.
// 4. The bucket may be at a supplier's port. So the limits last beyond a change of supplier only
//    once two have been cut.
//
// A supplier that cuts its own replies can thus hold a link to kLeastRate, at which P2 holds.
#pragma once

#include <limits>

#include "transfer/serve/pacer.h"

namespace tessera::transfer {

class Bucket {
 public:
  static constexpr double kLeastRate = mbit_to_bytes_per_s(4);

  using Supplier = const void*;  // only ever compared

  struct Reply {
    Supplier supplier = nullptr;
    Instant asked;
    double rate = 0;  // at which it was asked for; all rates are bytes a second on the wire
    uint32_t expected = 0;
    uint32_t received = 0;
    uint32_t places = 0;  // the sum of their positions
  };
  void on_reply(const Reply& reply, Instant now);
  // It is about to be asked. Returns whether that lifts the limits.
  bool turn_to(Supplier supplier);

  double rate() const { return limits_.rate; }
  // In datagrams.
  uint32_t burst() const;

 private:
  void grow();

  struct Limits {
    double rate = std::numeric_limits<double>::infinity();
    uint32_t burst = UINT32_MAX;
    Instant cut = kLongAgo;
    bool confirmed = false;
    uint32_t whole_rounds = 0;  // since then
  } limits_;
  // The sums are over the datagrams that came.
  struct Round {
    Instant began = kLongAgo;
    Instant first_asked = kNever;
    uint32_t of_earlier = 0;  // datagrams that came meanwhile
    uint32_t short_replies = 0;
    double datagrams = 0;
    double reach = 0;  // Its mean is the share of each reply that passed, if its end did not.
    double rate = 0;
  } round_;
  uint32_t most_received_ = 0;  // of one reply, since the link was idle
  Supplier suspect_ = nullptr;  // of the last cut
  Instant replied_ = kLongAgo;
};

}  // namespace tessera::transfer
