// Clients whose datagrams reach only a neighbour, and which hear only the relays. The checker owes
// them blocks, freshness and the saving of their own.
#include "attacks/chain_story.h"

namespace tessera::sim {
namespace {

class OneWay : public ChainStory {
 protected:
  OneWay() : ChainStory(1) {}
};

TEST_F(OneWay, TwoSuchPathsMakeAPath) {
  world.run_for(5s);
  const auto attack =
      apply({cut(stranded(), relays()), cut(only(servers.front()->host()), stranded())});
  world.run_for(30s);  // Every pass and session of before has run out.
  publish(mine());
  EXPECT_EQ(node.status(), Status::fresh);
  EXPECT_EQ(node.client().route(), client::Route::one_way);
}

}  // namespace
}  // namespace tessera::sim
