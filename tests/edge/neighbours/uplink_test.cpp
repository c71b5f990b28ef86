#include "neighbours/uplink.h"

#include <gtest/gtest.h>

#include "transfer/coding/packer.h"
#include "wire/by_stream.h"

namespace tessera::neighbours {
namespace {

TEST(Uplinks, LostDatagramsDoNotSlowTheSameNetworksStream) {
  transfer::Port cap(transfer::mbit_to_bytes_per_s(200), 1 / transfer::Port::kDeepestCut);
  Uplink uplink(cap);
  const Instant now{1s};
  const wire::Endpoint asker = wire::parse_endpoint("192.0.2.1:5000").value();
  const wire::Channel channel{.path = {.remote = asker}};
  for (uint64_t token = 1; token <= 4; ++token) {
    const wire::Request request{.token = token, .ranges = {{0, wire::kMaxRequestBytes}}};
    uplink.on_request(channel, std::make_shared<const wire::Request>(request), now);
    uplink.on_sent(transfer::count_datagrams(request.range_span()), now);
  }

  ASSERT_LT(cap.rate(), cap.ceiling());
  EXPECT_EQ(uplink.rate_for({.remote = asker}, now), std::nullopt);
  EXPECT_EQ(uplink.rate_for({.remote = asker, .source = wire::kByStream}, now), cap.ceiling());
}

}  // namespace
}  // namespace tessera::neighbours
