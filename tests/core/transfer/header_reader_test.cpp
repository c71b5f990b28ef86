#include "transfer/tracking/header_reader.h"

#include <gtest/gtest.h>

#include "transfer/header_chains.h"

namespace tessera::transfer {
namespace {

// As `tc qdisc add tbf rate 1mbit burst 70kb latency 300ms`.
class HeadersOnAShapedLine : public testing::Test {
 protected:
  static constexpr ledger::Height kHeaders = 12'000;
  static constexpr Duration kQueue = 860ms;
  static constexpr Duration kRoundTrip = 20ms;

  static Duration time_for(size_t bytes) { return static_cast<int64_t>(bytes) * 8us; }

  void answer(ledger::Height from) {
    Recorder out;
    wire::Channel back{.outbox = &out};
    send_chain(back, tree, *tree.best(), 1, {from});
    for (auto& [path, datagram] : out.take()) {
      if (free_at > now + kQueue) continue;
      free_at = std::max(free_at, now) + time_for(datagram.size() + 42);
      on_the_way.emplace(free_at + kRoundTrip, std::move(datagram));
    }
  }

  void deliver() {
    while (!on_the_way.empty() && on_the_way.begin()->first <= now) {
      const Bytes datagram = std::move(on_the_way.extract(on_the_way.begin()).mapped());
      wire::dispatch(*wire::Sealed::split(datagram),
                     [&](const wire::Headers& page) { reader.on_page(page); });
    }
    while (reader.take(now)) {
    }
  }

  ledger::HeaderTree tree{ledger::ChainParams::regtest()};
  HeaderReader reader{{1, wire::kBestChain}, kHeaders};
  std::multimap<Instant, Bytes> on_the_way;
  Instant now;
  Instant free_at;
};

TEST_F(HeadersOnAShapedLine, ComeAtNearlyItsRate) {
  grow(tree, tree.root(), kHeaders);
  const FakeHolder fake(tree, kRoundTrip);
  const Holder holder{{fake.source}};
  const Duration once = time_for(kHeaders / (kHeadersPerReply / kPagesPerReply) * 1250);
  for (; !reader.ended() && now < Instant{10 * once}; now += 1ms) {
    reader.advance(holder, now, [&](wire::Cursor from) { answer(from.height); });
    deliver();
  }
  EXPECT_LT(to_seconds(now - Instant{}), 1.5 * to_seconds(once));
}

}  // namespace
}  // namespace tessera::transfer
