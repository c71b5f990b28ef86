// A client that is not fresh says why, and a pool whose key a relay lacks is served as a node.
#include "attacks/story.h"

namespace tessera::sim {
namespace {

using client::Reason;
using testing::HasSubstr;

class Reasons : public Story {
 protected:
  testing::AssertionResult says(const ClientHost& client, Status status, Reason reason,
                                Duration limit = 8s) {
    const auto said = [&] {
      const auto diagnosis = client.client().diagnosis();
      return diagnosis && diagnosis->status == status && diagnosis->reason == reason;
    };
    // It must also stay so.
    if (world.run_until(said, limit) && !world.run_until([&] { return !said(); }, 10s))
      return testing::AssertionSuccess();
    return testing::AssertionFailure()
           << to_string(client.client().diagnosis().value_or(client::Diagnosis{}));
  }
  static std::string detail(const ClientHost& client) {
    return client.client().diagnosis()->detail;
  }
  static size_t relays_as_pool(const ClientHost& client) {
    return std::ranges::count_if(client.client().relays(client.clock.now()),
                                 &client::RelayView::as_pool);
  }

  Interference to_clients(const ClientHost& client, std::function<bool(Packet&)> pass) {
    return apply({Tap{relays(), only(client.host()), Harm::impairs, std::move(pass)}});
  }
  Interference limit_size(const ClientHost& client, size_t most) {
    return to_clients(client, [most](Packet& packet) { return packet.bytes.size() <= most; });
  }
  // As a relay does whose roster lacks the pool.
  Interference ignore_pool_key(Hosts where) {
    return apply({Tap{only(pool.host()), where, Harm::impairs, [](Packet& packet) {
                        const auto sealed = wire::Sealed::split(packet.bytes);
                        return wire::type_of(packet.bytes) < wire::Type::poll ||
                               sealed->envelope.epoch != 0;
                      }}});
  }
  Interference keep_to_first_relay(const ClientHost& client) {
    return separate(only(client.host()), relays() & ~only(0));
  }
  const Block& save() {
    const Block& block = mine();
    pool.submit(block);
    EXPECT_TRUE(world.run_until([&] { return saved(block); }, 5s));
    return block;
  }
};

TEST_F(Reasons, NoAnswerAndNoneOnceFresh) {
  EXPECT_TRUE(says(node, Status::fresh, Reason::none));
  auto cut = separate(only(node.host()) | only(pool.host()), relays());
  EXPECT_TRUE(says(node, Status::stale, Reason::no_answer));
  EXPECT_TRUE(says(pool, Status::stale, Reason::no_answer));
  EXPECT_EQ(detail(node), "relays 0, 1, 2: no answer");
  cut.lift();
  EXPECT_TRUE(says(node, Status::fresh, Reason::none));
  EXPECT_TRUE(says(pool, Status::fresh, Reason::none));
}

TEST_F(Reasons, AnotherVersionForAsLongAsItIsHeard) {
  const auto newer = to_clients(node, [](Packet& packet) { return ++packet.bytes[0] != 0; });
  EXPECT_TRUE(says(node, Status::stale, Reason::other_version));
  const auto cut = separate(only(node.host()), relays());
  EXPECT_TRUE(says(node, Status::stale, Reason::no_answer, 10s));
}

TEST_F(Reasons, ARelayThatIsBehind) {
  const auto cut = keep_to_first_relay(node);
  world.relay(0).fill_disk(0);
  const Block& block = save();
  EXPECT_TRUE(says(node, Status::stale, Reason::relay_behind));
  EXPECT_EQ(detail(node), "relay 0: behind the other relays; relays 1, 2: no answer");
  EXPECT_EQ(node.client().relays(node.clock.now())[0].peers_height, block.height);
}

TEST_F(Reasons, OrOneThatIsHeardOnlyThroughAServer) {
  ClientHost& server = world.add_client({.serves_mbit = 200});
  server.start();
  ASSERT_TRUE(world.run_until([&] { return node.knows(server); }, 20s));
  const auto narrowed = keep_to_first_relay(server);
  const auto stranded = separate(only(node.host()), relays());
  world.relay(0).fill_disk(0);
  save();
  EXPECT_TRUE(says(node, Status::stale, Reason::relay_behind, 12s));
  EXPECT_EQ(detail(node), "relay 0: behind the other relays; relays 1, 2: no answer");
  server.stop();
  EXPECT_TRUE(says(node, Status::stale, Reason::no_answer, 10s));
}

TEST_F(Reasons, ARelayThatIsCutOffAndThenRestarts) {
  const auto cut = keep_to_first_relay(node);
  const auto mesh = separate(only(0), relays() & ~only(0));
  EXPECT_TRUE(says(node, Status::isolated, Reason::relay_isolated));
  world.relay(0).harm_disk(DiskFault::empty);
  world.relay(0).kill();
  world.relay(0).start();
  EXPECT_TRUE(says(node, Status::stale, Reason::relay_not_ready));
}

TEST_F(Reasons, APathTooSmallForBlocks) {
  auto narrow = limit_size(node, 1000);
  const Block& block = save();
  EXPECT_TRUE(says(node, Status::stale, Reason::small_datagrams_only));
  EXPECT_THAT(detail(node), HasSubstr(block.hash.hex()));
  narrow.lift();
  EXPECT_TRUE(says(node, Status::fresh, Reason::none));
}

TEST_F(Reasons, APathTooSmallForHeaders) {
  ClientHost& late = world.add_client({.knows_prefix = false});
  for (int i = 0; i < 15; ++i) save();
  const auto narrow = limit_size(late, 1000);
  late.start();
  EXPECT_TRUE(says(late, Status::stale, Reason::small_datagrams_only));
}

TEST_F(Reasons, APathTooSmallForAnnouncements) {
  for (ClientHost* late : {&world.add_client(), &world.add_client({.pool_key = 1})}) {
    const auto narrow = limit_size(*late, 300);
    late->start();
    EXPECT_TRUE(says(*late, Status::stale, Reason::small_datagrams_only));
    EXPECT_EQ(relays_as_pool(*late), late->spec().pool_key ? 3 : 0);
    late->stop();
  }
}

// The server may have a long queue, and says nothing of it.
TEST_F(Reasons, AServerThatSendsNoDataIsNoNarrowPath) {
  ClientHost& server = world.add_client({.serves_mbit = 200});
  server.start();
  world.run_for(15s);
  const auto stranded = separate(only(node.host()), relays());
  world.run_for(8s);
  ASSERT_EQ(node.status(), Status::fresh);
  const auto busy = apply({Tap{only(server.host()), only(node.host()), Harm::impairs,
                               [](Packet& packet) { return packet.bytes.size() <= 1000; }}});
  save();
  const auto reason = [&] { return node.client().diagnosis().value().reason; };
  ASSERT_TRUE(world.run_until([&] { return node.status() == Status::stale; }, 8s));
  EXPECT_FALSE(world.run_until([&] { return reason() == Reason::small_datagrams_only; }, 10s));
}

TEST_F(Reasons, ABlockWhoseBytesAreWrong) {
  const auto lies =
      apply({lying_relay(world, 0, Lie::corrupt_data), lying_relay(world, 1, Lie::corrupt_data),
             lying_relay(world, 2, Lie::corrupt_data)});
  save();
  EXPECT_TRUE(says(node, Status::stale, Reason::block_overdue));
}

TEST_F(Reasons, AClockThatIsBehind) {
  node.set_skew(-24h);
  world.run_for(1s);  // It reads its clock when it wakes.
  save();
  EXPECT_TRUE(says(node, Status::stale, Reason::clock_behind));
}

TEST_F(Reasons, APoolIsANodeWhileItsKeyIsUnknown) {
  auto unknown = ignore_pool_key(relays());
  EXPECT_TRUE(says(pool, Status::fresh, Reason::unknown_pool_key));
  EXPECT_EQ(relays_as_pool(pool), 0);
  publish(mine());
  const Block& theirs = mine();
  node.submit(theirs);
  EXPECT_TRUE(arrives(theirs, 1s));

  unknown.lift();
  EXPECT_TRUE(world.run_until([&] { return relays_as_pool(pool) == 3; }, 1500ms));
  EXPECT_FALSE(world.run_until([&] { return pool.status() != Status::fresh; }, 6s));
  EXPECT_TRUE(says(pool, Status::fresh, Reason::none));
  publish(mine());
}

TEST_F(Reasons, APoolStaysOneWhereItsKeyIsKnownAndSendsAheadThere) {
  const auto unknown = ignore_pool_key(only(0) | only(1));
  world.network.link(pool.host(), 2).delay = 40ms;
  EXPECT_TRUE(says(pool, Status::fresh, Reason::unknown_pool_key));
  EXPECT_THAT(detail(pool), HasSubstr("relays 0, 1: "));
  EXPECT_EQ(relays_as_pool(pool), 1);

  const Recording astray = record(world, only(pool.host()), only(0) | only(1));
  const Block& block = mine();
  pool.send_ahead(miner::loose_transactions(*block.block));
  EXPECT_GT(pool.client().unsent_transactions(), 0);
  EXPECT_TRUE(world.run_until([&] { return pool.client().unsent_transactions() == 0; }, 2s));
  for (const Packet& packet : *astray)
    EXPECT_NE(wire::type_of(packet.bytes), wire::Type::marked_tx_list);
}

TEST_F(Reasons, CutsAndLossDoNotMakeAPoolANode) {
  const auto loss = apply(both_ways(heavy_loss(world, only(pool.host()), relays(), 0.1)));
  for (int i = 0; i < 20; ++i) {
    auto cut = separate(only(pool.host()), relays());
    world.run_for(2s + i * 130ms);
    cut.lift();
    ASSERT_FALSE(world.run_until([&] { return relays_as_pool(pool) < 3; }, 4s));
  }
}

TEST_F(Reasons, ForgedCookiesOnlyColourTheReason) {
  // The attacker is on the path: it drops all, and answers each hello in the relay's place.
  const auto answer = [&](Packet& packet) {
    if (wire::type_of(packet.bytes) != wire::Type::hello) return false;
    const auto hello = wire::parse<wire::Hello>(wire::unsealed_payload(packet.bytes));
    wire::DatagramBuffer buffer;
    const ByteView cookie = wire::frame(buffer, wire::Cookie{hello->nonce, 1, 0});
    world.network.inject(
        {packet.to, packet.from, packet.destination, packet.source, {cookie.begin(), cookie.end()}},
        1ms);
    return false;
  };
  const auto ticket = node.client().memory().relays[0].ticket;
  auto attack = apply({Tap{only(pool.host()) | only(node.host()), relays(), Harm::severs, answer}});
  EXPECT_TRUE(says(pool, Status::stale, Reason::wrong_keys));
  EXPECT_TRUE(says(node, Status::stale, Reason::wrong_keys));
  EXPECT_EQ(relays_as_pool(pool), 3);
  attack.lift();
  EXPECT_TRUE(says(pool, Status::fresh, Reason::none, 3s));
  EXPECT_EQ(node.client().memory().relays[0].ticket->credential.id, ticket->credential.id);
}

}  // namespace
}  // namespace tessera::sim
