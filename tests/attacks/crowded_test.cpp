// A relay that says that it is crowded is polled less, and must still be enough.
#include "attacks/story.h"

namespace tessera::sim {
namespace {

// Relays 0 and 1 are the node's nearest. Relay 2 says that it is crowded.
class CrowdedRelay : public Story {
 protected:
  void SetUp() override {
    Story::SetUp();
    for (const RelayHost& relay : world.relays)
      world.network.link(relay.id(), node.host()).delay = relay.id() == 2 ? 100ms : 5ms;
    world.run_for(30s);
    publish(mine());
  }

  // Its notices are lost.
  bool say_crowded(Packet& packet) {
    if (wire::type_of(packet.bytes) == wire::Type::notice) return false;
    auto reply = sealed_message<wire::PollReply>(packet);
    auto said = announcement_in(packet);
    if (!reply || !said) return true;
    said->crowded = true;
    const Bytes bytes = wire::sign(*said, world.blocks.params(), world.relay_keys[2]);
    reply->rest = bytes;
    return forger.reseal(packet, wire::Type::poll_reply, encoded(*reply));
  }
  Interference near_relays_stop_at(const Block& last) {
    const auto stands_still = [&last](wire::Holdings& holdings) {
      holdings.tip = transfer::PreparedBlock(last.block).info();
      holdings.height = last.height;
      holdings.work = last.work;
    };
    return apply({lying_relay(world, 0, stands_still), lying_relay(world, 1, stands_still)});
  }

  Forger forger{world};
  const Interference crowd = apply({{only(2), only(node.host()), Harm::none,
                                     [this](Packet& packet) { return say_crowded(packet); }}});
};

TEST_F(CrowdedRelay, IsEnoughWhenTheSubscribedOnesLie) {
  for (int round = 0; round < 7; ++round) {
    world.run_for(15s + round * 1s);
    auto lies = near_relays_stop_at(*node.tip());
    const Block& block = mine();
    pool.submit(block);
    ASSERT_TRUE(arrives(block, 10s));
    lies.lift();
    publish(mine());
  }
}

// While the node is stale for want of one block, it asks relay 2 only every 4 s. That relay gets a
// second block right after an answer, and the node gets the first about when it asks again.
// The parameter says whether its requests for the second block are lost from the start.
class CrowdedRelayAndBacklog : public CrowdedRelay, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Withheld, CrowdedRelayAndBacklog, testing::Bool());

TEST_P(CrowdedRelayAndBacklog, ItsBlockIsNotTakenForNew) {
  const bool withholds = GetParam();
  const Hosts victim = only(node.host());
  Time asked{};
  const auto watch = apply({{victim, only(2), Harm::none, [&](Packet& packet) {
                               if (wire::type_of(packet.bytes) == wire::Type::poll)
                                 asked = world.now();
                               return true;
                             }}});
  for (int round = 0; round < (withholds ? 15 : 8); ++round) {
    const Block& first = mine();
    auto backlog = apply({block_bodies(relays(), victim)});
    pool.submit(first);
    world.run_for(10s);
    auto lies = near_relays_stop_at(first);
    ASSERT_TRUE(world.run_until([&, before = asked] { return asked > before; }, 6s));
    world.run_for(110ms);
    const Time due = world.now() + 6s;
    const Block& second = mine();
    auto withheld = apply({{victim, relays(), Harm::none, [&](Packet& packet) {
                              const auto request = sealed_message<wire::Request>(packet);
                              return !withholds || !request || request->block != second.hash;
                            }}});
    pool.submit(second, {.first = {2}});
    world.run_for((withholds ? 2600ms : 3600ms) + round * 150ms);
    backlog.lift();
    world.run_until([&] { return node.holds(first); }, due - world.now());
    auto starved = apply({block_bodies(relays(), victim)});
    world.run_for(due - world.now());
    EXPECT_TRUE(node.status() == Status::stale || (!withholds && node.holds(second))) << round;
    starved.lift();
    withheld.lift();
    lies.lift();
    world.run_for(5s);
    publish(mine());
  }
}

}  // namespace
}  // namespace tessera::sim
