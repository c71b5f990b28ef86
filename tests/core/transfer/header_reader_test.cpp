#include "transfer/tracking/header_reader.h"

#include <gtest/gtest.h>

#include "transfer/header_chains.h"

namespace tessera::transfer {
namespace {

// As `tc qdisc add tbf rate 1mbit burst 70kb latency 300ms`.
class HeadersOnAShapedLine : public testing::Test {
 protected:
  static constexpr ledger::Height kHeaders = 12'000;
  static constexpr size_t kPageBytes = 1250;
  static constexpr Duration kQueue = 860ms;
  static constexpr Duration kRoundTrip = 20ms;

  static Duration time_for(size_t bytes) { return static_cast<int64_t>(bytes) * 8us; }

  // When it has passed, or kNever if it is dropped.
  Instant pass(size_t bytes) {
    if (free_at > now + kQueue) return kNever;
    free_at = std::max(free_at, now - time_for(credit_bytes)) + time_for(bytes);
    return std::max(free_at, now);
  }

  void answer(ledger::Height from) {
    Recorder out;
    wire::Channel back{.outbox = &out};
    send_chain(back, tree, *tree.best(), 1, {from});
    auto reply = out.take();
    const Instant all_passed = passes_whole_replies ? pass(reply.size() * kPageBytes) : kNever;
    for (auto& [path, datagram] : reply) {
      const Instant passed = passes_whole_replies ? all_passed : pass(datagram.size() + 42);
      if (passed != kNever) on_the_way.emplace(passed + kRoundTrip, std::move(datagram));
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

  // In times the line's own time.
  double time_to_read() {
    grow(tree, tree.root(), kHeaders);
    const FakeHolder fake(tree, kRoundTrip);
    const Holder holder{{fake.source}};
    const Duration once = time_for(kHeaders / (kHeadersPerReply / kPagesPerReply) * kPageBytes);
    for (; !reader.ended() && now < Instant{10 * once}; now += 1ms) {
      reader.advance(holder, now, [&](wire::Cursor from) { answer(from.height); });
      deliver();
    }
    return to_seconds(now - Instant{}) / to_seconds(once);
  }

  bool passes_whole_replies = false;
  size_t credit_bytes = 0;
  ledger::HeaderTree tree{ledger::ChainParams::regtest()};
  HeaderReader reader{{1, wire::kBestChain}, kHeaders};
  std::multimap<Instant, Bytes> on_the_way;
  Instant now;
  Instant free_at = kLongAgo;
};

TEST_F(HeadersOnAShapedLine, ComeAtNearlyItsRate) { EXPECT_LT(time_to_read(), 1.5); }

// The kernel's shaper does not split a train that fits its burst.
TEST_F(HeadersOnAShapedLine, DoSoIfItPassesWholeReplies) {
  passes_whole_replies = true;
  credit_bytes = 70'000;
  EXPECT_LT(time_to_read(), 1.25);
}

}  // namespace
}  // namespace tessera::transfer
