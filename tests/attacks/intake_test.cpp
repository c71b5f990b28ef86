// Liars race an honest pool to the relays.
#include "attacks/story.h"
#include "transfer/coding/sketch.h"

namespace tessera::sim {
namespace {

using Manner = FalseOffer::Manner;

// On these links an undisturbed block is everywhere in about 0.1 s.
constexpr Duration kPrompt = 1s;

class Intake : public Story {
 protected:
  // The liar offers first and keeps on, every relay asks it for the body, and only then does the
  // pool submit.
  void race(const Block& block, const FalseOffer& offered) {
    const uint64_t asked = liar.requests_received();
    liar.offer(offered, relays(), 3s);
    world.run_for(100ms);
    EXPECT_GT(liar.requests_received(), asked);
    for (const RelayHost& relay : world.relays) EXPECT_FALSE(relay.holds(block));

    pool.submit(block);
    EXPECT_TRUE(arrives(block, kPrompt));
    EXPECT_TRUE(world.run_until([&] { return saved(block); }, kPrompt));
  }

  Puppet liar{world};
};

TEST_F(Intake, ASilentSourceDoesNotHoldTheDownload) {
  const Block& block = mine();
  race(block, FalseOffer::of(block.bytes, Manner::silent));
}

TEST_F(Intake, ASourceThatStallsHalfWayDoesNotHoldTheDownload) {
  const Block& block = mine();
  race(block, FalseOffer::of(block.bytes, Manner::half));
}

TEST_F(Intake, AMutantBodyDoesNotGetTheTrueHashBlacklisted) {
  using enum miner::Mutation;
  for (const auto mutation : {altered_witness, stripped_witness, repeated_transactions}) {
    // Not every block allows every trick.
    const Block* block = &mine();
    while (!miner::mutate(*block->block, mutation))
      block =
          &mine({.parent = block->header.parent, .bytes = world.random.between(5000, kBlockBytes)});
    race(*block, FalseOffer::of(mutant_of(*block->block, mutation)));
    world.run_for(5s);  // The relays ignore a liar for a while.
  }
}

TEST_F(Intake, AMutantUnderTheTrueDescriptionDoesNotCancelASlowHonestDownload) {
  ClientHost& slow_pool = world.add_client({.pool_key = 1, .line = {.up_mbit = 1}});
  slow_pool.start();
  world.run_for(2s);
  const Block& block = mine();
  FalseOffer offered = FalseOffer::of(mutant_of(*block.block, miner::Mutation::altered_witness));
  offered.info =
      FalseOffer::of(block.bytes, Manner::willing, transfer::make_sketch(*block.block)).info;

  slow_pool.submit(block);
  world.run_for(30ms);
  liar.offer(offered, relays());

  EXPECT_TRUE(arrives(block, kPrompt));
}

TEST_F(Intake, RepeatedOversizedAndMisplacedPiecesDoNoHarm) {
  for (int round = 0; round < 5; ++round) {
    const Block& block = mine();
    race(block, FalseOffer::of(block.bytes, Manner::vandal, transfer::make_sketch(*block.block)));
  }
}

TEST_F(Intake, ACrowdOfStallingSourcesLeavesRoomForThePool) {
  const Block& block = mine();
  std::deque<Puppet> crowd;
  while (crowd.size() < 20) crowd.emplace_back(world);
  world.run_for(100ms);
  for (Puppet& each : crowd) {
    FalseOffer offered = FalseOffer::of(block.bytes, Manner::half);
    offered.info.digests[0] = world.random.roll();
    each.offer(offered, relays());
  }
  world.run_for(100ms);

  pool.submit(block);
  EXPECT_TRUE(arrives(block, kPrompt));
}

TEST_F(Intake, EverChangingDescriptionsCannotMakeARelayClearMemoryWithoutEnd) {
  const Block& block = mine();
  Puppet attacker(world);
  world.run_for(100ms);
  wire::BlockInfo info = FalseOffer::of(block.bytes).info;
  info.body_bytes = simulated_chain().max_block_bytes;
  constexpr uint64_t kOffers = 200;
  for (uint64_t offer = 0; offer < kOffers; ++offer) {
    info.digests[0] = offer;
    attacker.send(0, wire::Offer{info});
  }
  pool.submit(block);
  EXPECT_TRUE(arrives(block, kPrompt));
  EXPECT_GT(world.relay(0).report().events["offers_put_off"], kOffers / 2);
}

TEST_F(Intake, ForwardersDoNotLoop) {
  const Block& block = mine();
  size_t mesh_bytes = 0;
  size_t offers = 0;
  const auto count = apply({{relays(), relays(), Harm::none, [&](Packet& packet) {
                               const auto type = wire::type_of(packet.bytes);
                               if (type == wire::Type::upload) mesh_bytes += packet.bytes.size();
                               offers += type == wire::Type::offer;
                               return true;
                             }}});
  publish(block);
  world.run_for(2s);
  const size_t links = world.relays.size() * (world.relays.size() - 1);
  EXPECT_LT(mesh_bytes, 2 * links * block.bytes.size());

  mesh_bytes = offers = 0;
  world.run_for(20s);
  EXPECT_EQ(mesh_bytes + offers, 0);
}

TEST_F(Intake, ANearPeerThatCarriesHeartbeatsButNoBodiesDoesNotHideAFarOne) {
  world.network.link(0, 1).delay = 100ms;
  world.run_for(3s);
  const auto no_bodies = apply({block_bodies(only(2) | world.client_hosts(), only(0))});
  const Block& block = mine();
  pool.submit(block, {.first = {2}, .only_first = true});
  EXPECT_TRUE(arrives(block, kPrompt));
}

TEST_F(Intake, ABlindPoolStillGetsItsBlockOut) {
  const auto deaf = apply({cut(relays(), only(pool.host()))});
  ASSERT_TRUE(becomes(pool, Status::stale, kStaleDeadline));
  world.run_for(15s);  // Its passes have expired too.

  const Block& block = mine();
  pool.submit(block);
  EXPECT_TRUE(world.run_until([&] { return node.holds(block); }, 2s));
}

TEST_F(Intake, APoolThatNeverHeardARelayGetsItsBlockOutThroughLoss) {
  ClientHost& blind = world.add_client({.pool_key = 1});
  const auto deaf = apply(
      {cut(relays(), only(blind.host())), heavy_loss(world, only(blind.host()), relays(), 0.2)});
  blind.start();
  world.run_for(1s);

  const Block& block = mine();
  blind.submit(block);
  EXPECT_TRUE(world.run_until([&] { return node.holds(block); }, 5s));
}

TEST_F(Intake, ANodeWithABlockToSubmitSoonNoticesThatItsPathIsBack) {
  for (int round = 0; round < 5; ++round) {
    auto away = separate(only(node.host()), only(0));
    world.run_for(4s);
    const Block& block = mine({.bytes = 1000});
    node.submit(block, {.first = {0}, .only_first = true});
    world.run_for(1s + round * 200ms);
    away.lift();
    EXPECT_TRUE(arrives(block, 500ms));
  }
}

TEST_F(Intake, ANodeWhosePortJustChangedSubmitsToAFarRelayInTime) {
  world.network.link(node.host(), 2).delay = 50ms;
  for (int round = 0; round < 8; ++round) {
    world.run_for(4s + round * 370ms);
    node.change_port();
    world.run_for(1100ms);
    const Block& block = mine({.bytes = 1000});
    node.submit(block, {.first = {2}, .only_first = true});
    EXPECT_TRUE(arrives(block, kPrompt));
  }
}

TEST_F(Intake, ManySubmissionsAtOnceDoNotJamAPoolsOwnUplink) {
  ClientHost& slow_pool = world.add_client({.pool_key = 1, .line = {.up_mbit = 1.5}});
  slow_pool.start();
  world.run_for(2s);
  // Their parent never comes, so all of them stay under way.
  const Block& missing = mine({.bytes = 0});
  for (const Block* block : world.blocks.mine_branch(missing, 100)) slow_pool.submit(*block);
  auto deaf = apply({cut(relays(), only(slow_pool.host()))});
  world.run_for(6s);
  deaf.lift();
  size_t uploads = 0;
  world.run_for(3s);
  const auto count = apply({{only(slow_pool.host()), relays(), Harm::none, [&](Packet& packet) {
                               uploads += wire::type_of(packet.bytes) == wire::Type::upload;
                               return true;
                             }}});
  EXPECT_FALSE(world.run_until([&] { return slow_pool.status() != Status::fresh; }, 10s));
  EXPECT_LT(uploads, 500);
}

TEST_F(Intake, ALoneRelayServesABlockButDoesNotCallItSaved) {
  world.relay(1).kill();
  world.relay(2).kill();
  const Block& block = mine();
  pool.submit(block);
  world.run_for(5s);
  EXPECT_TRUE(node.holds(block));
  EXPECT_EQ(pool.result(block), nullptr);

  world.relay(1).start();
  EXPECT_TRUE(world.run_until([&] { return saved(block); }, 5s));
}

// Each way in which a block can be invalid.
class Flawed : public Intake, public testing::WithParamInterface<miner::Flaw> {};

TEST_P(Flawed, BlockNeverReachesAClient) {
  const Block& parent = publish(mine());
  const Block& bad = mine({.bytes = 3000, .flaw = GetParam()});
  const Block& child = mine_on(bad);
  Puppet lying_pool(world, 1);
  world.run_for(100ms);

  for (const Block* block : {&bad, &child}) {
    liar.offer(FalseOffer::of(block->bytes), relays(), 2s);
    lying_pool.offer(FalseOffer::of(block->bytes), relays(), 2s);
    liar.pry(*block, 2s);
  }
  world.run_for(3s);

  EXPECT_EQ(lying_pool.verdict(bad.hash), wire::OfferStatus::State::rejected);
  EXPECT_EQ(liar.data_received(), 0);
  EXPECT_EQ(node.client().headers().find(bad.hash), nullptr);
  EXPECT_EQ(node.tip(), &parent);
  // An honest block of the same height still wins, though the invalid branch is longer.
  const Block& honest = publish(mine_on(parent));
  EXPECT_EQ(node.tip(), &honest);
}
INSTANTIATE_TEST_SUITE_P(Every, Flawed, testing::ValuesIn(miner::all_flaws(simulated_chain())),
                         [](const auto& flaw) {
                           std::string name(to_string(flaw.param));
                           std::ranges::replace(name, '-', '_');
                           return name;
                         });

// The relays know the block's transactions, so they believe a sketch until the body is checked.
class Sketches : public Intake {
 protected:
  const Block& mine_known() {
    const Block& block = mine();
    pool.send_ahead(miner::loose_transactions(*block.block));
    node.learn(miner::loose_transactions(*block.block));
    world.run_for(1s);
    return block;
  }
};

// The sketch with the short id of one transaction in the place of another's. To its reader this is
// what a collision of short ids looks like.
Bytes with_collision(const Block& block, Bytes sketch) {
  const auto& transactions = block.block->transactions();
  const auto place = [&](const ledger::BlockTx& tx) {
    const uint64_t id = transfer::short_id(block.hash, tx.wtxid);
    return std::ranges::search(sketch, bytes_of(id).first(6));
  };
  for (size_t a = 1; a < transactions.size(); ++a) {
    for (size_t b = 1; b < a; ++b) {
      if (transactions[a].size != transactions[b].size) continue;
      std::ranges::swap_ranges(place(transactions[a]), place(transactions[b]));
      return sketch;
    }
  }
  throw std::logic_error("the block has no two transactions of one size");
}

TEST_F(Sketches, AShortIdCollisionCostsARelayOnlyTime) {
  const Block& block = mine_known();
  const Bytes sketch = with_collision(block, transfer::make_sketch(*block.block));
  Puppet unlucky_pool(world, 1);
  world.run_for(100ms);

  unlucky_pool.offer(FalseOffer::of(block.bytes, Manner::willing, sketch), only(0));
  EXPECT_TRUE(arrives(block, kPrompt));
}

TEST_F(Sketches, AShortIdCollisionCostsAClientOnlyTime) {
  const Block& block = mine_known();
  const Bytes truth = transfer::make_sketch(*block.block);
  const Bytes sketch = with_collision(block, truth);
  size_t swapped = 0;
  const auto swap = apply({{relays(), only(node.host()), Harm::none, [&](Packet& packet) {
                              const auto found = std::ranges::search(packet.bytes, truth);
                              if (!found.empty()) std::ranges::copy(sketch, found.begin());
                              swapped += !found.empty();
                              return true;
                            }}});
  pool.submit(block);
  EXPECT_TRUE(arrives(block, kPrompt));
  EXPECT_GT(swapped, 0);
}

TEST_F(Sketches, HostileSketchesDoNotDelayTheTrueBlock) {
  for (int round = 0; round < 12; ++round) {
    const Block& block = mine_known();
    Bytes sketch = transfer::make_sketch(*block.block);
    if (round % 3 == 0) world.random.fill(sketch);
    if (round % 3 == 1) sketch.resize(world.random.between(1, 2 * sketch.size()), 0xff);
    if (round % 3 == 2) sketch = with_collision(block, sketch);
    FalseOffer offered = FalseOffer::of(block.bytes, Manner::willing, sketch);
    world.random.fill(offered.body);
    race(block, offered);
  }
}

}  // namespace
}  // namespace tessera::sim
