// The stage on which each story is told: three relays, a pool and a node, all running and settled.
// The checker judges it all, so every story also fails if any promise breaks.
#pragma once

#include <gmock/gmock.h>

#include <iostream>

#include "sim/forger.h"
#include "sim/puppet.h"
#include "sim/taps.h"
#include "sim/world.h"

namespace tessera::sim {

using client::Status;
using Submitted = client::SubmitResult::State;

// TESSERA_TRACE=events or TESSERA_TRACE=packets prints a story as it happens.
inline WorldOptions traced(WorldOptions options) {
  if (const char* level = std::getenv("TESSERA_TRACE")) {
    options.trace = {&std::cout, std::string_view(level) == "packets"};
  }
  return options;
}

class Story : public testing::Test {
 protected:
  static constexpr size_t kBlockBytes = 20'000;

  explicit Story(const WorldOptions& options = {.block_bytes = kBlockBytes})
      : world(traced(options)), pool(world.add_client({.pool_key = 0})), node(world.add_client()) {}

  void SetUp() override {
    world.start_all();
    world.run_for(kResyncTime + 500ms);
    for (RelayHost& relay : world.relays) relay.back_up_disk();
    ASSERT_EQ(node.status(), Status::fresh);
  }
  void TearDown() override {
    for (const Violation& violation : world.observer.violations()) ADD_FAILURE() << violation;
  }

  const Block& mine(miner::BlockSpec spec = {.bytes = kBlockBytes}) {
    if (spec.time == 0) spec.time = block_time(world.now());
    return world.blocks.mine(spec);
  }
  const Block& mine_on(const Block& parent) { return mine({.parent = parent.hash, .bytes = 1000}); }

  // The pool submits it, and it is saved and reaches every running relay and client.
  const Block& publish(const Block& block) {
    pool.submit(block);
    EXPECT_TRUE(world.run_until([&] { return saved(block) && everywhere(block); }, 5s));
    return *world.blocks.find(block.hash);
  }
  bool saved(const Block& block) const {
    return pool.result(block) != nullptr && pool.result(block)->state == Submitted::saved;
  }
  bool everywhere(const Block& block) const {
    const auto relay_has = [&](const RelayHost& r) { return !r.slow_running() || r.holds(block); };
    const auto client_has = [&](const ClientHost& c) { return !c.running() || c.holds(block); };
    return std::ranges::all_of(world.relays, relay_has) &&
           std::ranges::all_of(world.clients, client_has);
  }
  testing::AssertionResult arrives(const Block& block, Duration limit) {
    if (world.run_until([&] { return everywhere(block); }, limit))
      return testing::AssertionSuccess();
    return testing::AssertionFailure() << brief(block.hash) << " is not everywhere in time";
  }
  bool becomes(const ClientHost& client, Status status, Duration limit) {
    return world.run_until([&] { return client.status() == status; }, limit);
  }

  Interference apply(const std::vector<Tap>& taps) { return {world.network, taps}; }
  Interference separate(Hosts a, Hosts b) { return apply(both_ways(cut(a, b))); }
  Hosts relays() const { return world.relay_hosts(); }

  World world;
  ClientHost& pool;
  ClientHost& node;
};

}  // namespace tessera::sim
