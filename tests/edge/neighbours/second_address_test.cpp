// A neighbour that guesses a client's other address must get no sign that it was right.
#include "neighbours/serving_client.h"

namespace tessera::neighbours {
namespace {

// The parameter is the first local address. A wildcard also takes what is sent to the second.
class SecondAddress : public ServingClient, public testing::WithParamInterface<std::string_view> {
 protected:
  SecondAddress() : ServingClient(nullptr, {at(GetParam()), at("198.18.0.77:1000")}) {}

  // Whether the client takes any of what the neighbour has sent, if it comes at the second address.
  bool taken_at_second() {
    const uint64_t before = node->counters().datagrams - node->counters().dropped;
    const Sent sent = in.take();
    EXPECT_THAT(sent, testing::Not(testing::IsEmpty()));
    for (const auto& [path, datagram] : sent) {
      node->receive({path.remote, 1}, datagram, now);
      if (is_wildcard(at(GetParam())))
        node->receive({path.remote, 0, host_of(at("198.18.0.77:1000"))}, datagram, now);
    }
    return node->counters().datagrams - node->counters().dropped > before;
  }

  const miner::Mined mined = miner.mine({.bytes = 20'000});
  const Bytes announcement = announce(transfer::PreparedBlock(mined.block), mined, relay_key);
};

TEST_P(SecondAddress, TakesNoGreeting) {
  std::optional<wire::Greet> greet;
  for (int step = 0; step < 300 && !greet; ++step) {
    for (const auto& [path, datagram] : run_for(10ms)) {
      if (wire::type_of(datagram) == wire::Type::greet)
        greet = wire::parse<wire::Greet>(wire::unsealed_payload(datagram));
    }
  }
  ASSERT_TRUE(greet);
  wire::DatagramBuffer buffer;
  in.send(upstream.path, wire::frame(buffer, wire::Greeting{greet->nonce, {7, 8}, 1, 1000}));
  EXPECT_FALSE(taken_at_second());
}

TEST_P(SecondAddress, TakesNothingSealed) {
  upstream.send(wire::Have{.segments = transfer::kAllSegments, .announcement = announcement});
  EXPECT_FALSE(taken_at_second());
}

TEST_P(SecondAddress, TakesNoData) {
  upstream.send(wire::Have{.segments = transfer::kAllSegments, .announcement = announcement});
  const Sent requests = run_for(2ms);
  answer_requests(requests, mined.bytes);
  EXPECT_FALSE(taken_at_second());
  answer_requests(requests, mined.bytes);
  supply(announcement, transfer::kAllSegments, mined.bytes);
  EXPECT_THAT(delivered, testing::ElementsAre(mined.hash));
}

INSTANTIATE_TEST_SUITE_P(, SecondAddress, testing::Values("192.0.2.1:1000", "0.0.0.0:1000"));

}  // namespace
}  // namespace tessera::neighbours
