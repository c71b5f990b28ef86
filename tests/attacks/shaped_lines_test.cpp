// Lines behind a token bucket, as providers shape them. A short reply passes at the sender's rate.
#include "story.h"

namespace tessera::sim {
namespace {

// Sixteen cut-off clients on 3 Mbit/s share a server whose own line is free.
class ShapedClients : public Story, public testing::WithParamInterface<int> {
 protected:
  static constexpr size_t kBytes = 1'000'000;

  ShapedClients() : Story({.relays = 4, .block_bytes = kBytes, .has_deadlines = false}) {
    while (users.count() < 16) {
      const HostId user = world.add_client().host();
      users.set(user);
      world.network.link(user, server.host()).delay = delay;
      shapers.push_back(shaper_before(user));
    }
  }

  // As `tc qdisc add tbf rate 3mbit burst 64kb latency 100ms` does.
  Tap shaper_before(HostId user) {
    const auto shape = [this, free_at = Time{}](Packet& packet) mutable {
      const auto time_for = [](size_t bytes) {
        return from_seconds(static_cast<double>(bytes) * 8e-6 / 3);
      };
      const Duration burst = time_for(65'536);
      if (free_at > world.now() + burst + 100ms) return false;
      free_at = std::max(free_at, world.now() - burst) + time_for(packet.bytes.size() + 42);
      world.network.inject(packet, std::max<Duration>(free_at - world.now(), 0s) + delay);
      return false;
    };
    return {only(server.host()), only(user), Harm::none, shape};
  }

  const Duration delay = 100us + GetParam() * 1ms;
  ClientHost& server = world.add_client({.serves_mbit = 200});
  Hosts users;
  std::vector<Tap> shapers;
};

TEST_P(ShapedClients, DoNotSlowTheirServer) {
  world.run_for(3s);
  const auto attack = separate(users, relays());
  const auto lines = apply(shapers);
  world.run_for(5s);
  // The first block finds lines that were a hundred times as fast when they were last used.
  for (const Duration limit : {7s, 5s, 5s, 5s, 5s}) {
    const Block& block = mine({.bytes = kBytes});
    pool.submit(block);
    ASSERT_TRUE(arrives(block, limit));
    world.run_for(3s);
  }
}
INSTANTIATE_TEST_SUITE_P(NearAndFar, ShapedClients, testing::Values(5, 60));

}  // namespace
}  // namespace tessera::sim
