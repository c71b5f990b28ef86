#include "front/usage_exchange.h"

namespace tessera::front {
namespace {

// Short beside the mesh's delay.
constexpr Duration kPeriod = 20ms;
// A slow port tells its peers once in so many bytes, which is all that a crowd can gain by the
// wait. Otherwise nearly empty reports would take a hundredth of 40 Mbit/s.
constexpr size_t kBytesPerReport = 2 * wire::kMaxRequestBytes;

}  // namespace

void UsageExchange::on_usage(const wire::Usage& usage, Instant now) const {
  fastpath::BlockTag block{0, static_cast<uint32_t>(context_.cache.largest_bytes())};
  for (const wire::Taken& taken : usage.taken) {
    if (taken.datagrams == 0) block = std::bit_cast<fastpath::BlockTag>(taken.socket);
    if (taken.datagrams != 0) context_.order.charge({block, taken}, now);
  }
}

Instant UsageExchange::advance(feed::Stream& out, Instant now) {
  if (now < send_at_) return send_at_;
  auto& untold = context_.fast.untold;
  size_t left = untold.read_available();
  if (left == 0) return now < looks_until_ ? now + kPeriod : kNever;
  while (left > 0) {
    wire::Usage usage;
    fastpath::BlockTag block;
    for (fastpath::Usage each; left > 0 && usage.taken.size() + 1 < usage.taken.capacity();
         --left) {
      untold.pop(each);
      if (std::exchange(block, each.block) != each.block)
        usage.taken.push_back({std::bit_cast<uint64_t>(block), 0});
      usage.taken.push_back(each.taken);
    }
    out.put(feed::Usage{usage});
  }
  return send_at_ = now + std::clamp(context_.port.time_for(kBytesPerReport), kPeriod,
                                     fastpath::Order::kMeshDelay * 2 / 3);
}

}  // namespace tessera::front
