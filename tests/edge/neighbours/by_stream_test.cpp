#include "wire/by_stream.h"

#include "neighbours/serving_client.h"

namespace tessera::neighbours {
namespace {

class ByStream : public ServingClient {};

TEST_F(ByStream, ItsSecretIsNoGoodByUdp) {
  const wire::Path by_tcp{at("100.1.1.1:5"), kServing, wire::kByStream};
  wire::DatagramBuffer buffer;
  node.value().receive(by_tcp, wire::frame(buffer, wire::Greet{7}), now);
  const wire::Greeting greeting =
      wire::parse<wire::Greeting>(wire::unsealed_payload(out.take().back().second)).value();
  wire::Channel channel{.outbox = &in,
                        .session = {{.id = 1, .epoch = greeting.epoch}, greeting.secret}};
  const auto answers_on = [&](const wire::Path& path) {
    channel.path = path;
    channel.send(wire::Watch{});
    return std::ranges::count(run_for(1ms), path, &Sent::value_type::first);
  };
  EXPECT_EQ(answers_on({by_tcp.remote, kServing}), 0);
  EXPECT_EQ(answers_on(by_tcp), 1);
}

TEST_F(ByStream, ATunnelsNewConnectionTakesThePlaceOfItsLast) {
  client::Client& client = node.value();
  for (const auto& each : {wire::stand_in(0, 1), wire::stand_in(1, 1), wire::stand_in(0, 2)})
    client.add_neighbour(each, now);
  std::vector<wire::Endpoint> known;
  for (const client::NeighbourView& each : client.neighbours()) known.push_back(each.address);
  EXPECT_THAT(known,
              testing::ElementsAre(upstream_address, wire::stand_in(0, 2), wire::stand_in(1, 1)));
}

TEST_F(ByStream, TunnelsNeedNoneOfThePlacesOfNamedNeighbours) {
  client::Client& client = node.value();
  for (wire::Endpoint named = at("100.1.1.1:1"); named.port <= 20; ++named.port)
    client.add_neighbour(named, now);
  ASSERT_EQ(client.neighbours().size(), 16);
  client.add_neighbour(wire::stand_in(0, 1), now);
  EXPECT_EQ(client.neighbours().size(), 17);
}

TEST_F(ByStream, NothingIsSentToAConnectionThatHasEnded) {
  node.value().add_neighbour(wire::stand_in(0, 1), now);
  EXPECT_GT(bytes_to(wire::stand_in(0, 1), run_for(1s)), 0);
  node.value().end_stand_in(wire::stand_in(0, 1));
  EXPECT_EQ(bytes_to(wire::stand_in(0, 1), run_for(10s)), 0);
}

}  // namespace
}  // namespace tessera::neighbours
