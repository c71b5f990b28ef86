// Whether a front keeps its clients.
//
// A client leaves an address only when its polls go unanswered there, and then tries all of the
// relay's at once. So a front sends clients away by having its fast path answer no polls:
//
// 1. Without a lease. But a relay's only front goes on, to say that the relay is silent.
// 2. From kRoutersTime into a drain of the whole relay. But it keeps those who say that they need
//    it: see wire/drain.h.
// 3. Likewise in its own drain, if another front serves. But it keeps those who find no way there:
//    see fastpath/stayers.h.
//
// It serves requests and pushes all the while. It is drained once no client has polled for
// kLeavingTime. In a drain of the whole relay, it waits instead for the fastpath::Holdouts.
#pragma once

#include "feed/messages.h"
#include "front/context.h"

namespace tessera::front {

class Standing {
 public:
  // For a health check to take the front out of a shared address.
  static constexpr Duration kRoutersTime = 2s;
  static constexpr Duration kLeavingTime = fastpath::Holdouts::kLongestGap;

  explicit Standing(const Context& context) : context_(context) {}

  void on_lease(const feed::Lease& lease) { lease_ = lease; }
  void on_tip(const ledger::Hash& tip, Instant now);
  // `busy`: it has blocks to send.
  void advance(bool busy, Instant now);

  bool fed(Instant now) const { return now < lease_.until; }
  bool draining() const { return context_.fast.drains || lease_.relay_drains; }
  // It can be stopped.
  bool drained() const { return drained_; }
  const fastpath::Holdouts::Tally& left() const { return left_; }

 private:
  void watch_clients(Instant now);

  const Context& context_;
  feed::Lease lease_;
  Instant drains_since_ = kNever;
  uint64_t polls_ = 0;
  Instant polled_at_ = kLongAgo;
  std::optional<ledger::Hash> tip_;
  bool block_passed_ = false;  // during the drain
  Instant counted_at_ = kLongAgo;
  fastpath::Holdouts::Tally left_;
  bool drained_ = false;
};

}  // namespace tessera::front
