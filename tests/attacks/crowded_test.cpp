// A relay that says that it is crowded is polled less, and must still be enough.
#include "attacks/story.h"
#include "support/known_bug.h"

namespace tessera::sim {
namespace {

class CrowdedRelay : public Story {
 protected:
  void TearDown() override {
    known_bug("deadline-15", [this] { Story::TearDown(); });
  }
};

// Relays 0 and 1 are the node's nearest, and hide the block. Relay 2 says that it is crowded.
TEST_F(CrowdedRelay, IsEnoughWhenTheSubscribedOnesLie) {
  for (const RelayHost& relay : world.relays)
    world.network.link(relay.id(), node.host()).delay = relay.id() == 2 ? 100ms : 5ms;
  Forger forger(world);
  const auto crowded = [&](Packet& packet) {
    auto reply = sealed_message<wire::PollReply>(packet);
    auto said = announcement_in(packet);
    if (!reply || !said) return true;
    said->crowded = true;
    const Bytes bytes = wire::sign(*said, world.blocks.params(), world.relay_keys[2]);
    reply->rest = bytes;
    return forger.reseal(packet, wire::Type::poll_reply, encoded(*reply));
  };
  const auto crowd = apply({{only(2), only(node.host()), Harm::none, crowded}});
  world.run_for(30s);
  publish(mine());
  for (int round = 0; round < 7; ++round) {
    world.run_for(15s + round * 1s);
    const Block& last = *node.tip();
    const auto stands_still = [&](wire::Holdings& holdings) {
      holdings.tip = transfer::PreparedBlock(last.block).info();
      holdings.height = last.height;
      holdings.work = last.work;
    };
    auto lies = apply({lying_relay(world, 0, stands_still), lying_relay(world, 1, stands_still)});
    const Block& block = mine();
    pool.submit(block);
    ASSERT_TRUE(arrives(block, 10s));
    lies.lift();
    publish(mine());
  }
}

}  // namespace
}  // namespace tessera::sim
