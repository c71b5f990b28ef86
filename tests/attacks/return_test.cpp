// Clients that have been away, and lack the same blocks when they return together.
#include "chain_story.h"

namespace tessera::sim {
namespace {

class MassReturn : public ChainStory {
 protected:
  static constexpr size_t kBytes = 600'000;

  MassReturn() : ChainStory(2, {.block_bytes = kBytes, .relay_uplink_mbit = 20}) {
    while (away.count() < 4) away.set(world.add_client().host());
  }

  Hosts away;
};

TEST_F(MassReturn, TheBlocksBelowTheTipComeFromNeighboursToo) {
  auto cut_off = separate(away, ~away);
  // So it is a relay that tells of the blocks, and is asked about them.
  const auto no_news = apply({{~away, away, Harm::impairs, [](const Packet& packet) {
                                 return !sealed_message<wire::Have>(packet);
                               }}});
  std::vector<const Block*> missed;
  while (missed.size() < 4) {
    pool.submit(*missed.emplace_back(&mine({.bytes = kBytes})));
    world.run_for(2s);
  }
  cut_off.lift();
  const auto has_come = [&](const Block* block) { return everywhere(*block); };
  EXPECT_TRUE(world.run_until([&] { return std::ranges::all_of(missed, has_come); }, 1500ms));
}

using Return = ChainStory;

TEST_F(Return, ASideBlockIsFetchedThoughItsChildCameBeforeTheRestart) {
  const Block& fork = publish(mine());
  for (int more = 0; more < 2; ++more) publish(mine());
  const Block& parent = mine({.parent = fork.hash, .bytes = kBlockBytes, .variant = 1});
  const Block& child = mine({.parent = parent.hash, .bytes = 0});
  auto only_small =
      apply({{~only(node.host()), only(node.host()), Harm::impairs, [](const Packet& packet) {
                return wire::type_of(packet.bytes) != wire::Type::data ||
                       packet.bytes.size() < wire::kPieceBytes / 2;
              }}});
  pool.submit(parent);
  pool.submit(child);
  ASSERT_TRUE(world.run_until([&] { return node.holds(child); }, 5s));
  ASSERT_FALSE(node.holds(parent));
  node.stop();
  only_small.lift();
  node.start();
  EXPECT_TRUE(arrives(parent, kClientDeadline));
}

}  // namespace
}  // namespace tessera::sim
