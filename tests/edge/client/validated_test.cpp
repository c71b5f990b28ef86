#include "wire/validated.h"

#include <gtest/gtest.h>

#include "client/client.h"
#include "transfer/assembler.h"
#include "wire/channel.h"

namespace tessera::client {
namespace {

struct Pool final : Listener, wire::Outbox {
  void on_validated(const ledger::Header& /*header*/) override { ++words; }
  void send_train(const wire::Path& /*path*/, ByteView /*train*/, size_t /*stride*/) override {}
  int words = 0;
};

// A front has the session's secret, and no relay's key.
TEST(EarlyWord, CountsOnlyWithARelaysSignature) {
  const wire::SecretKey relay_key(wire::Seed{1});
  const wire::SecretKey pool_key(wire::Seed{2});
  const wire::SecretKey fronts_key(wire::Seed{3});
  const wire::Endpoint address = wire::parse_endpoint("192.0.2.1:8400").value();
  const auto roster = std::make_shared<wire::Roster>(
      wire::Roster{ledger::ChainParams::tessera(), {{0, {relay_key.public_key()}, {address}}}});
  const Instant now{1000s};
  Pool pool;
  transfer::Assembler assembler(nullptr);
  Client client({.roster = roster, .locals = {address}, .pool_key = pool_key}, pool, assembler,
                pool, now);
  wire::Channel channel{
      .session = wire::member_session(pool_key.agree(relay_key.public_key()).value(),
                                      pool_key.public_key(), relay_key.public_key()),
      .to_client = true};
  const auto tell = [&](const wire::SecretKey& signer) {
    const Bytes word =
        wire::sign(wire::Validation{0, roster->chain.genesis}, roster->chain, signer);
    wire::DatagramBuffer buffer;
    client.receive({address}, channel.seal(buffer, wire::Validated{word}), now);
  };
  tell(fronts_key);
  EXPECT_EQ(pool.words, 0);
  tell(relay_key);
  EXPECT_EQ(pool.words, 1);
}

}  // namespace
}  // namespace tessera::client
