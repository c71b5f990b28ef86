// Renewals ride on polls, and still reach a relay that takes no riders.
#include "wire/upkeep.h"

#include "attacks/story.h"

namespace tessera::sim {
namespace {

class Upkeep : public Story {
 protected:
  Upkeep() : Story({.relays = 1, .block_bytes = kBlockBytes}) {}

  // After a subscription's life, only renewals can have kept it.
  void expect_a_push_after_two_lives() {
    world.run_for(2 * wire::kSubscriptionLife);
    const uint64_t requests = node.client().counters().requests;
    pool.submit(mine());
    EXPECT_TRUE(arrives(world.blocks.best(), 150ms));
    EXPECT_EQ(node.client().counters().requests, requests);
  }
  static bool has_riders(const Packet& packet) {
    return wire::type_of(packet.bytes) == wire::Type::poll &&
           !wire::riders_of(packet.bytes).empty();
  }
  // As release 0.4.0 does.
  Interference refuse_riders() {
    const auto invite_none = [this](Packet& packet) {
      const auto reply = sealed_message<wire::PollReply>(packet);
      if (!reply) return true;
      const Bytes payload = encoded(*reply);
      return Forger(world).reseal(packet, wire::Type::poll_reply, payload, ++counter);
    };
    return apply({{world.client_hosts(), relays(), Harm::none,
                   [](Packet& packet) { return !has_riders(packet); }},
                  {relays(), world.client_hosts(), Harm::none, invite_none}});
  }

  uint32_t counter = 0;
  int apart = 0;
  int riding = 0;
  const Interference counting =
      apply({{only(node.host()), relays(), Harm::none, [this](Packet& packet) {
                apart += wire::type_of(packet.bytes) == wire::Type::subscribe;
                riding += has_riders(packet);
                return true;
              }}});
};

TEST_F(Upkeep, RenewalsTakeNoDatagramOfTheirOwn) {
  world.run_for(5s);
  apart = 0;
  expect_a_push_after_two_lives();
  EXPECT_EQ(apart, 0);
}

TEST_F(Upkeep, ARelayThatIsRolledBackLosesOnePollAtMost) {
  world.run_for(5s);
  riding = 0;
  auto older = refuse_riders();
  expect_a_push_after_two_lives();
  EXPECT_LE(riding, 1);

  older.lift();
  world.run_for(2s);
  apart = 0;
  expect_a_push_after_two_lives();
  EXPECT_EQ(apart, 0);
}

}  // namespace
}  // namespace tessera::sim
