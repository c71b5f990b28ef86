#include "slowpath/mesh/usage_exchange.h"

namespace tessera::slowpath {
namespace {

// Short beside the mesh's delay. An idle relay looks only when something else wakes it.
constexpr Duration kPeriod = 20ms;

}  // namespace

void UsageExchange::on_usage(const wire::Usage& usage, Instant now) const {
  for (const wire::Taken& taken : usage.taken) context_.order.charge(taken, now);
}

Instant UsageExchange::advance(Instant now) {
  if (now < send_at_) return send_at_;
  context_.fast.peers_heard = std::popcount(mesh_.heard_mask()) - 1;
  auto& untold = context_.fast.untold;
  size_t left = untold.read_available();
  if (left == 0) return kNever;
  for (wire::Usage usage; left > 0; left -= usage.taken.size()) {
    usage.taken.resize(std::min(left, usage.taken.capacity()));
    untold.pop(usage.taken.data(), usage.taken.size());
    for (auto& [id, peer] : mesh_.peers()) {
      if (peer.heard()) peer.channel().send(usage);
    }
  }
  return send_at_ = now + kPeriod;
}

}  // namespace tessera::slowpath
