// What a program that was written for an earlier release takes from client/client.h alone.
#include <gtest/gtest.h>

#include "client/client.h"

namespace tessera {
namespace {

TEST(ReleasedLibrary, AClientWithItsOwnEventLoopGreetsItsRelay) {
  struct Counter : wire::Outbox {
    void send_train(const wire::Path& path, ByteView /*train*/, size_t /*stride*/) override {
      sent_to.push_back(path.remote);
    }
    std::vector<wire::Endpoint> sent_to;
  } outbox;
  const wire::Endpoint address = *wire::parse_endpoint("192.0.2.1:8400");
  const wire::SecretKey key(wire::SecretKey::random_seed());
  const auto roster = std::make_shared<wire::Roster>(
      wire::Roster{ledger::ChainParams::regtest(), {{0, {key.public_key()}, {address}}}});
  transfer::Workshop workshop;
  client::Listener listener;
  client::Client client({.roster = roster, .locals = {*wire::parse_endpoint("0.0.0.0")}}, outbox,
                        workshop, listener, Instant{});
  client.advance(Instant{}, WallTime{});
  ASSERT_FALSE(outbox.sent_to.empty());
  EXPECT_EQ(outbox.sent_to.front(), address);
}

}  // namespace
}  // namespace tessera
