#include "client/relays/farewell.h"

#include "client/timers.h"

namespace tessera::client {
namespace {

// Where two in five are lost, so many fail once in a thousand times. Later ones go once a period.
constexpr uint32_t kHurriedProbes = 8;

}  // namespace

void Farewell::on_full(Instant asked) {
  carried_ = std::max(carried_, asked);
  unanswered_ = 0;
}

Instant Farewell::probe(std::span<const transfer::SourcePtr> paths, const wire::Stamps& stamps,
                        Instant now) {
  if (now > asked_ + kToldLife) unanswered_ = 0;
  const auto due = [&] {
    return std::max(carried_ + kCarriedLife * 2 / 3,
                    asked_ + (unanswered_ <= kHurriedProbes ? kHurriedPeriod : kPollPeriod));
  };
  if (now < due()) return due();
  for (const transfer::SourcePtr& path : paths) path->channel.send(wire::AskFull{stamps.make(now)});
  asked_ = now;
  ++unanswered_;
  return due();
}

wire::Need Farewell::need(Successor successor, bool lacks_a_block) const {
  if (successor == Successor::none) return wire::Need::only_relay;
  const bool is_of_use = unanswered_ <= kHurriedProbes;
  return is_of_use && (lacks_a_block || successor == Successor::answers) ? wire::Need::blocks
                                                                         : wire::Need::none;
}

}  // namespace tessera::client
