// A serving port among strangers, and behind a slow line.
#include "chain_story.h"

namespace tessera::sim {
namespace {

using adversary::RogueKind;

// One honest server is the only way for the pool and the node. Twelve others, each in a network of
// its own, turn on it.
class Besieged : public ChainStory {
 protected:
  Besieged() : ChainStory(0, {.block_bytes = kBlockBytes, .prefix_blocks = 400}) {
    servers.push_back(&world.add_client({.serves_mbit = 20}));
    while (servers.size() < 13) servers.push_back(&world.add_client({.serves_mbit = 200}));
  }

  void holds_out_against(RogueKind kind) {
    const auto attack = separate(only(pool.host()) | only(node.host()), relays());
    for (size_t place = 1; place < servers.size(); ++place) {
      servers[place]->turn_rogue(kind);
      world.run_for(900us);
    }
    world.run_for(8s);
    for (int count = 0; count < 3; ++count) {
      const Block& block = mine();
      pool.submit(block);
      EXPECT_TRUE(world.run_until([&] { return saved(block) && node.holds(block); }, 2s));
      EXPECT_FALSE(becomes(node, Status::stale, 3s));
    }
  }
};

TEST_F(Besieged, CarriesABlockWhileStrangersUploadByTheByte) {
  holds_out_against(RogueKind::hoarding);
}

TEST_F(Besieged, ServesItsUsersWhileStrangersAskForHeaders) {
  holds_out_against(RogueKind::asking);
}

class ListedFirst : public Story {
 protected:
  ListedFirst() : Story({.relays = 8, .block_bytes = kBlockBytes}) {
    while (mute.size() < 60) mute.push_back(&world.add_client({.serves_mbit = 200}));
  }

  std::vector<ClientHost*> mute;
};

TEST_F(ListedFirst, MuteServersYieldTheirPlacesToHonestOnes) {
  for (ClientHost* server : mute) server->turn_rogue(RogueKind::mute);
  world.run_for(60s);
  ASSERT_GE(node.neighbours().size(), 24U);
  std::vector<const ClientHost*> honest;
  while (honest.size() < 60) honest.push_back(&world.add_client({.serves_mbit = 200}));
  world.start_all();
  for (int count = 0; count < 20; ++count) {
    publish(mine({.bytes = 1000}));
    world.run_for(2s);
  }
  EXPECT_GE(std::ranges::count_if(honest, [&](const auto* each) { return node.knows(*each); }), 5);
  const auto attack = separate(only(node.host()), relays());
  publish(mine());
}

class HomeServer : public Story {
 protected:
  static constexpr size_t kBytes = 1'000'000;
  static constexpr size_t kUsers = 20;
  static constexpr double kLineMbit = 10;

  HomeServer() : Story({.block_bytes = kBytes, .has_deadlines = false}) {
    for (size_t i = 0; i < kUsers; ++i) users.set(world.add_client().host());
  }

  ClientHost& server = world.add_client({.line = {.up_mbit = kLineMbit}, .serves_mbit = 200});
  Hosts users;
};

TEST_F(HomeServer, SendsAboutWhatIsNeededAndKeepsItsLineBusy) {
  world.run_for(3s);
  const auto attack = separate(users, relays());
  world.run_for(10s);
  // The first block finds the rate, and until then the port sends twenty times too fast.
  for (const double most : {2.75, 1.3, 1.3}) {
    const uint64_t before = server.client().serving(server.clock.now())->sent_bytes;
    const Block& block = mine({.bytes = kBytes});
    const auto needed = static_cast<double>(kUsers * block.bytes.size());
    pool.submit(block);
    ASSERT_TRUE(arrives(block, from_seconds(1.5 * needed * 8 / (kLineMbit * 1e6))));
    const uint64_t sent = server.client().serving(server.clock.now())->sent_bytes - before;
    EXPECT_LT(static_cast<double>(sent), most * needed);
    world.run_for(15s);
  }
}

}  // namespace
}  // namespace tessera::sim
