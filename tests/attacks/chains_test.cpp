// Clients that have lost the relays, and have only a chain of neighbours.
#include "chain_story.h"
#include "transfer/coding/prepared_block.h"
#include "wire/catalogue.h"
#include "wire/dispatch.h"

namespace tessera::sim {
namespace {

using adversary::RogueKind;

class Chains : public ChainStory {
 protected:
  // Two blocks of one height. Whichever loses must arrive too.
  std::array<const Block*, 2> race() {
    const Block& parent = world.blocks.best();
    const std::array rivals{&mine_on(parent), &mine_on(parent)};
    for (const Block* rival : rivals) {
      servers.front()->submit(*rival);
      world.run_for(100ms);
    }
    return rivals;
  }
};

TEST_F(Chains, KeepAClientFreshWithoutABreakAndCarryBlocksBothWays) {
  const auto line = line_up(), attack = hijack();
  EXPECT_FALSE(world.run_until([&] { return node.status() != Status::fresh; }, 30s));
  EXPECT_EQ(node.client().hops(node.clock.now()), servers.size());
  publish(mine());

  const Block& own = mine();
  node.submit(own);
  EXPECT_TRUE(arrives(own, 2s));
  ASSERT_TRUE(world.run_until([&] { return node.result(own) != nullptr; }, 2s));
  EXPECT_EQ(node.result(own)->state, Submitted::saved);
}

TEST_F(Chains, ThatBreakLeaveAClientStaleAndThatHealBringWhatItMissed) {
  const auto line = line_up(), attack = hijack();
  world.run_for(5s);
  auto gap = separate(only(servers[1]->host()), only(servers[2]->host()));
  EXPECT_TRUE(becomes(node, Status::stale, kStaleDeadline));
  const auto missed = world.blocks.mine_branch(world.blocks.best(), 3, 1000);
  for (const Block* block : missed) servers.front()->submit(*block);
  world.run_for(30s);
  EXPECT_FALSE(node.holds(*missed.front()));
  gap.lift();
  for (const Block* block : missed) EXPECT_TRUE(arrives(*block, kClientDeadline));
  EXPECT_TRUE(becomes(node, Status::fresh, 2s));
}

TEST_F(Chains, AServerThatComesBackFetchesWhatThoseBehindItMissed) {
  const auto line = line_up(), attack = hijack();
  servers[1]->stop(false);
  const auto missed = world.blocks.mine_branch(world.blocks.best(), 4, 1000);
  for (const Block* block : missed) servers.front()->submit(*block);
  world.run_for(6s);
  servers[1]->name_neighbour(*servers[0]);
  servers[1]->start();
  const auto has_all = [&] {
    return std::ranges::all_of(missed, [&](const Block* block) { return node.holds(*block); });
  };
  EXPECT_TRUE(world.run_until(has_all, kClientDeadline));
}

TEST_F(Chains, SmallOldBlocksThatNobodyTakesDoNotHoldUpTheNext) {
  auto away = separate(only(node.host()), world.client_hosts());
  const auto attack = separate(only(node.host()), relays() | stranded());
  const auto missed = world.blocks.mine_branch(world.blocks.best(), 400, 1000);
  for (const Block* block : missed) {
    pool.submit(*block);
    world.run_for(100ms);
  }
  world.run_for(10s);
  away.lift();
  std::set<ledger::Height> offered;
  const auto watch = [&](Packet& packet) {
    if (const auto sealed = wire::Sealed::split(packet.bytes)) {
      wire::dispatch(*sealed, [&](const wire::Descriptions& answers) {
        for (const auto& held : answers.held) {
          if (held.height < missed[100]->height) offered.insert(held.height);
        }
      });
    }
    return true;
  };
  const auto never_takes_them = [&](Packet& packet) {
    const auto sealed = wire::Sealed::split(packet.bytes);
    if (!sealed || sealed->type() != wire::Type::request) return true;
    const ledger::Hash asked = wire::parse<wire::Request>(sealed->payload).value().block;
    return std::ranges::count(std::span(missed).first(100), asked, &Block::hash) == 0;
  };
  const auto taps =
      apply({{only(servers.front()->host()), only(node.host()), Harm::none, watch},
             {only(node.host()), world.client_hosts(), Harm::none, never_takes_them}});
  ASSERT_TRUE(world.run_until([&] { return !offered.empty(); }, 30s));
  world.run_for(3s);
  EXPECT_GT(offered.size(), 16);
}

TEST_F(Chains, OutliveNewPortsAndRestartsOfTheirServers) {
  const auto line = line_up(), attack = hijack();
  for (ClientHost* server : servers) {
    world.run_for(3s);
    server->change_port();
    publish(mine());
    server->stop();
    world.run_for(1s);
    server->start();
    publish(mine());
  }
}

TEST_F(Chains, BringTheLoserOfARaceWithoutAWaitAtEachHop) {
  const auto line = line_up(), attack = hijack();
  for (ClientHost* server : servers)
    world.network.link(server->host(), server->host() - 1).delay = 50ms;
  world.run_for(5s);
  EXPECT_TRUE(arrives(*race().back(), 2s));
}

// The rogue is the first to tell of the race, and then denies the loser.
TEST_F(Chains, OneNeighbourCannotHideTheLoserOfARace) {
  const auto attack = hijack();
  for (ClientHost* server : servers) {
    world.network.link(node.host(), server->host()).delay = server == servers.back() ? 1ms : 100ms;
  }
  const auto denial =
      apply({{only(servers.back()->host()), only(node.host()), Harm::impairs, [](Packet& packet) {
                return wire::type_of(packet.bytes) != wire::Descriptions::kType;
              }}});
  world.run_for(5s);
  node.stop();
  const Block& loser = *race().back();
  world.run_for(3s);
  node.start();
  EXPECT_TRUE(arrives(loser, kClientDeadline));
}

TEST_F(Chains, PassOnNoTipWithoutWorkThoughARelayHasSignedIt) {
  const auto line = line_up(), attack = hijack();
  world.run_for(5s);
  const auto lie = apply({lying_relay(world, 0, [&](wire::Holdings& holdings) {
    ledger::Header& tip = holdings.tip.header;
    while (ledger::has_claimed_work(tip, tip.hash(), world.blocks.params())) ++tip.nonce;
  })});
  publish(mine());
  world.run_for(3s);
}

// The servers hold the requests for it, and never get the bytes.
TEST_F(Chains, ALargeTipThatIsWithheldLeavesTheLinkToTheBlocksBelow) {
  world.add_client({.line = {.down_mbit = 20}}).start();
  world.run_for(10s);
  const auto attack = hijack();
  world.run_for(5s);
  const auto rivals = world.blocks.mine_branch(world.blocks.best(), 2, kBlockBytes);
  const Block& loser = mine_on(*world.blocks.find(rivals.front()->header.parent));
  for (const Block* block : rivals) {
    servers.front()->submit(*block);
    ASSERT_TRUE(arrives(*block, kClientDeadline));
  }
  const Block& withheld = mine_on(*rivals.back());
  const auto lie = apply({lying_relay(world, 0, [&](wire::Holdings& holdings) {
    holdings.tip = transfer::PreparedBlock(withheld.block).info();
    holdings.tip.body_bytes = 4'000'000;
    holdings.tip.sketch_bytes = 0;
    holdings.height = withheld.height;
    holdings.work = withheld.work;
  })});
  world.run_for(3s);
  servers.front()->submit(loser);
  EXPECT_TRUE(arrives(loser, kClientDeadline));
}

TEST_F(Chains, AServerListsTheParentOfASideBlockBeforeItHasIt) {
  const Block& fork = world.blocks.best();
  for (const Block* block : world.blocks.mine_branch(fork, 3)) publish(*block);
  const Hosts first = only(servers.front()->host());
  const auto attack = separate(only(node.host()), ~first);
  const auto choked = apply({{~first, first, Harm::impairs,
                              [](const Packet& packet) { return packet.bytes.size() < 1200; }}});
  auto apart = separate(first, only(node.host()));
  const Block& large = mine({.parent = fork.hash, .bytes = kBlockBytes});
  const Block& small = mine({.parent = large.hash});
  for (const Block* block : {&large, &small}) pool.submit(*block);
  ASSERT_TRUE(world.run_until([&] { return servers.front()->holds(small); }, 5s));
  world.run_for(2s);
  apart.lift();
  EXPECT_TRUE(world.run_until([&] { return node.holds(small); }, kClientDeadline));
}

TEST_F(Chains, ATipThatAServerCouldNotConnectIsTakenAsSoonAsItHasIt) {
  const Hosts first = only(servers.front()->host()), leaf = only(node.host());
  const auto attack = separate(leaf, ~first), alone = separate(first, ~(relays() | leaf));
  auto away = separate(first, relays());
  const auto branch = world.blocks.mine_branch(world.blocks.best(), 3);
  for (const Block* block : branch) pool.submit(*block);
  world.run_for(2s);
  auto choked = apply({{relays(), first, Harm::impairs, [](const Packet& packet) {
                          return wire::type_of(packet.bytes) != wire::Type::headers;
                        }}});
  away.lift();
  world.run_for(14s);
  choked.lift();
  ASSERT_TRUE(world.run_until([&] { return servers.front()->tip() == branch.back(); }, 5s));
  EXPECT_TRUE(world.run_until([&] { return node.tip() == branch.back(); }, 2s));
}

TEST_F(Chains, APollFindsTheTipOfARelayWithLessWork) {
  const Hosts first = only(servers.front()->host()), leaf = only(node.host());
  const Block& fork = world.blocks.best();
  const auto split = separate(only(0), relays()), attack = separate(leaf, ~first);
  const auto away = separate(only(0), world.client_hosts() & ~(first | only(pool.host())));
  const auto kept = apply({block_bodies(first, relays())});
  const auto apart = separate(only(pool.host()), ~only(0));
  for (const Block* block : world.blocks.mine_branch(fork, 2)) servers.back()->submit(*block);
  world.run_for(5s);
  auto lost = separate(first, leaf);
  const Block& loser = mine_on(fork);
  pool.submit(loser);
  ASSERT_TRUE(world.run_until([&] { return servers.front()->holds(loser); }, 2s));
  world.run_for(300ms);
  lost.lift();
  EXPECT_TRUE(world.run_until([&] { return node.holds(loser); }, kClientDeadline));
}

// The guide has the relays' word and not their bytes, and what the other server tells is lost.
TEST_F(Chains, AHoldThatRunsOutSendsAClientToOtherNeighbours) {
  const Hosts guide = only(servers[0]->host()), other = only(servers[1]->host());
  world.network.link(node.host(), servers[1]->host()).delay = 50ms;
  const auto attack = separate(only(node.host()), ~(guide | other));
  const auto choked = apply({block_bodies(~guide, guide)});
  const auto untold = apply({{other, only(node.host()), Harm::none, [](const Packet& packet) {
                                return wire::type_of(packet.bytes) != wire::Type::have;
                              }}});
  world.run_for(10s);
  const Block& block = mine();
  pool.submit(block);
  EXPECT_TRUE(world.run_until([&] { return node.holds(block); }, kClientDeadline));
}

// Polls are answered all the while, so nobody has lost the relays.
TEST_F(Chains, CarryBlocksPastAnAttackerWhoDropsOnlyTheirBytes) {
  const auto line = line_up(), attack = apply(both_ways(block_bodies(stranded(), relays())));
  servers[2]->change_port();
  world.run_for(3s);
  publish(mine());
}

// Its relays answer, so it never searches for a chain.
TEST_F(Chains, AreFoundAgainByAClientThatHadGivenUpItsNeighbours) {
  const auto attack = apply({block_bodies(relays(), only(node.host()))});
  auto gap = separate(only(node.host()), world.client_hosts());
  const Block& block = mine();
  pool.submit(block);
  world.run_for(7s);
  gap.lift();
  EXPECT_TRUE(arrives(block, 3s));
}

// Each server denies the loser before the next has learnt its header from a relay.
TEST_F(Chains, BringALoserThatWasDeniedBeforeItsHeaderWasKnown) {
  const auto line = line_up(), attack = apply({block_bodies(relays(), stranded())});
  for (const ClientHost& client : world.clients) {
    for (const RelayHost& relay : world.relays)
      world.network.link(client.host(), relay.host()).delay =
          stranded()[client.host()] ? 60ms : 40ms;
    for (const ClientHost* server : servers)
      if (server != &client) world.network.link(client.host(), server->host()).delay = 2ms;
  }
  world.run_for(5s);
  const Block& parent = world.blocks.best();
  publish(mine_on(parent));
  world.run_for(2s);
  const Block& loser = mine_on(parent);
  pool.submit(loser);
  EXPECT_TRUE(arrives(loser, 2s));
}

// It lacks no work, and a new port has ended its sessions with neighbours.
TEST_F(Chains, BringALoserToAClientWhoseRelaysCarryNoBytes) {
  const Block& parent = world.blocks.best();
  publish(mine_on(parent));
  const auto attack = apply({block_bodies(relays(), only(node.host()))});
  node.change_port();
  world.run_for(2s);
  const Block& loser = mine_on(parent);
  pool.submit(loser);
  EXPECT_TRUE(arrives(loser, kClientDeadline));
}

// Offers that leave in one instant have the same nonce.
TEST_F(Chains, BringReceiptsForBlocksThatAreOfferedTogether) {
  const auto line = line_up(), attack = hijack();
  world.run_for(5s);
  const Block& parent = world.blocks.best();
  const std::array rivals{&mine_on(parent), &mine_on(parent), &mine_on(parent)};
  for (const Block* block : rivals) pool.submit(*block);
  const auto all_saved = [&] {
    return std::ranges::all_of(rivals, [&](const Block* block) { return saved(*block); });
  };
  EXPECT_TRUE(world.run_until(all_saved, kClientDeadline));
}

// Its sessions with neighbours have ended, and each new block starts a download that gets nothing.
TEST_F(Chains, AreNotForgottenInARunOfBlocksWhoseBytesAreDropped) {
  const auto attack = apply({block_bodies(relays(), only(node.host()))});
  node.change_port();
  world.run_for(2s);
  const auto run = world.blocks.mine_branch(world.blocks.best(), 12, 1000);
  for (const Block* block : run) {
    pool.submit(*block);
    world.run_for(300ms);
  }
  EXPECT_TRUE(node.holds(*run.front()));
}

// The server has just searched, so it would not greet its neighbours again for two seconds.
TEST_F(Chains, AreSoonWholeAfterANewPortThatFollowsASearch) {
  const auto line = line_up(), attack = hijack();
  world.run_for(5s);
  for (Duration outage = 1s; outage < 4s; outage += 300ms) {
    auto gap = separate(only(servers[2]->host()), only(servers[3]->host()));
    world.run_for(outage);
    gap.lift();
    size_t answers = 0;
    const auto count = apply(
        {counting(only(servers[3]->host()), only(node.host()), wire::Type::attested, answers)});
    ASSERT_TRUE(world.run_until([&] { return answers > 0; }, 4s));
    world.run_for(200ms);
    servers[3]->change_port();
    answers = 0;
    EXPECT_TRUE(world.run_until([&] { return answers > 0; }, 2200ms)) << to_seconds(outage);
    world.run_for(5s);
  }
}

TEST_F(Chains, KeepAClientFreshWhoseRelaysAnswerTooLate) {
  const auto line = line_up(), attack = apply(both_ways(delay(world, stranded(), relays(), 1s)));
  world.run_for(6s);
  EXPECT_FALSE(world.run_until([&] { return node.status() != Status::fresh; }, 30s));
  publish(mine());
}

TEST_F(Chains, BringReceiptsThatTheRelaysOwnPathLoses) {
  const auto attack = apply({{relays(), only(pool.host()), Harm::impairs, [](Packet& packet) {
                                return wire::type_of(packet.bytes) != wire::Type::receipt;
                              }}});
  publish(mine());
}

// The server has two paths to each relay, and those to the nearest are the best two.
TEST_F(Chains, BringReceiptsWhenTheServersNearestRelayHasStopped) {
  ClientHost& server = world.add_client({.addresses = 2, .serves_mbit = 200});
  world.network.link(server.host(), 1).delay = 1ms;
  server.start();
  ASSERT_TRUE(world.run_until([&] { return pool.knows(server); }, 15s));
  const auto attack = separate(only(pool.host()), ~only(server.host()));
  world.run_for(5s);
  world.relay(1).pause(Part::slow);
  const Block& block = mine();
  pool.submit(block);
  EXPECT_TRUE(world.run_until([&] { return saved(block); }, 1s));
}

TEST_F(Chains, ABlockDoesNotWaitForAParentThatWasKeptToOneRelay) {
  const auto attack = hijack();
  world.run_for(3s);
  const Block& parent = mine();
  pool.submit(parent, {.first = {0}, .only_first = true});
  servers.front()->submit(parent);
  world.run_for(1s);
  publish(mine_on(parent));
}

class Rogues : public Chains, public testing::WithParamInterface<RogueKind> {};

// Rogues are nearest, and one of them is the guide when it turns.
TEST_P(Rogues, CostOnlyTimeWhileOneNeighbourIsHonest) {
  for (ClientHost* client : {&pool, &node})
    world.network.link(client->host(), servers.front()->host()).delay = 100ms;
  const auto attack = separate(only(pool.host()) | only(node.host()), relays());
  world.run_for(5s);
  for (size_t place = 1; place < servers.size(); ++place) servers[place]->turn_rogue(GetParam());
  for (int count = 0; count < 3; ++count) {
    const Block& block = mine();
    pool.submit(block);
    EXPECT_TRUE(world.run_until([&] { return saved(block) && node.holds(block); }, 5s));
    world.run_for(3s);
  }
  EXPECT_EQ(node.status(), Status::fresh);
}

// The checker fails the story if anything invalid is believed.
TEST_P(Rogues, CannotKeepAClientFreshOrHaveItsBlockSaved) {
  const auto line = line_up(), attack = hijack();
  world.run_for(5s);
  servers.back()->turn_rogue(GetParam());
  const auto gap = separate(only(servers.front()->host()), relays());
  const Block* tip = node.tip();
  const Block& block = mine();
  pool.submit(block, {.timeout = 10s});
  EXPECT_TRUE(becomes(node, Status::stale, kStaleDeadline));
  EXPECT_FALSE(becomes(node, Status::fresh, 15s));
  EXPECT_EQ(node.tip(), tip);
  ASSERT_NE(pool.result(block), nullptr);
  EXPECT_EQ(pool.result(block)->state, Submitted::timed_out);
}
INSTANTIATE_TEST_SUITE_P(OfEachKind, Rogues,
                         testing::Values(RogueKind::silent, RogueKind::stall, RogueKind::corrupt,
                                         RogueKind::old, RogueKind::invalid, RogueKind::leave,
                                         RogueKind::padded, RogueKind::withholding, RogueKind::mute,
                                         RogueKind::hoarding, RogueKind::asking));

class BesideAStaller : public ChainStory {
 protected:
  BesideAStaller() : ChainStory(2, {.block_bytes = 45'000}) {}
};

TEST_F(BesideAStaller, ItsTrickleDoesNotHideANeighbourThatWasGivenUp) {
  const ClientHost& honest = *servers[1];
  world.network.link(node.host(), servers[0]->host()).delay = 2ms;
  world.network.link(node.host(), honest.host()).delay = 80ms;
  servers[0]->turn_rogue(RogueKind::stall);
  const auto attack = separate(only(node.host()), relays());
  auto outage = separate(only(node.host()), only(honest.host()));
  const auto is_given_up = [&](const client::NeighbourView& view) {
    return view.address == honest.serving_port() && !view.answers;
  };
  ASSERT_TRUE(world.run_until(
      [&] { return std::ranges::any_of(node.client().neighbours(), is_given_up); }, 60s));
  outage.lift();
  world.run_for(1s);
  const Block& block = mine({.bytes = 45'000});
  pool.submit(block);
  EXPECT_TRUE(world.run_until([&] { return node.holds(block); }, 5s));
}

// The node hangs on the last server, which is nearer to the second than to the first.
class BesideAServer : public ChainStory {
 protected:
  BesideAServer() : ChainStory(3, {.relays = 8, .block_bytes = kBlockBytes}) {}
};

TEST_F(BesideAServer, PaddedAttestationsCutNobodyOff) {
  const Hosts leaves = only(pool.host()) | only(node.host());
  world.network.link(servers[2]->host(), servers[0]->host()).delay = 60ms;
  world.network.link(servers[2]->host(), servers[1]->host()).delay = 1ms;
  servers[1]->turn_rogue(RogueKind::padded);
  const auto attack = separate(leaves | only(servers[2]->host()), relays());
  const auto line = separate(leaves, only(servers[0]->host()) | only(servers[1]->host()));
  EXPECT_FALSE(world.run_until([&] { return node.status() != Status::fresh; }, 30s));
  publish(mine());
}

TEST_F(BesideAServer, AttestationsFromChangingRelaysDoNotHideThatBlocksAreWithheld) {
  const Hosts others = only(servers[0]->host()) | only(servers[2]->host());
  const auto attack = separate(only(node.host()), relays() | others);
  world.run_for(5s);
  ASSERT_EQ(node.status(), Status::fresh);
  servers[1]->turn_rogue(RogueKind::withholding);
  // The node cannot connect a tip three blocks up, so it might be one relay's lie.
  auto gap = separate(only(node.host()), only(servers[1]->host()));
  for (const Block* block : world.blocks.mine_branch(world.blocks.best(), 3)) pool.submit(*block);
  world.run_for(500ms);
  gap.lift();
  EXPECT_TRUE(becomes(node, Status::stale, kStaleDeadline - 500ms));
  EXPECT_FALSE(becomes(node, Status::fresh, 30s));
}

TEST_F(BesideAServer, ARelayThatLacksItsPeersBlockAttestsNothingMeanwhile) {
  const auto attack = separate(only(node.host()), relays());
  const auto away = separate(world.client_hosts() & ~only(pool.host()), relays() & ~only(0));
  world.run_for(10s);
  ASSERT_EQ(node.status(), Status::fresh);
  world.relay(0).fill_disk(0);
  pool.submit(mine());
  EXPECT_TRUE(becomes(node, Status::stale, kStaleDeadline));
}

class ManyNeighbours : public ChainStory {
 protected:
  ManyNeighbours() : ChainStory(0) {
    while (servers.size() < 16) servers.push_back(&world.add_client({.serves_mbit = 200}));
    for (const ClientHost* server : servers) node.name_neighbour(*server);
  }
  void SetUp() override { Story::SetUp(); }  // NOLINT(bugprone-parent-virtual-call)
};

TEST_F(ManyNeighbours, SilenceCostsTenQuestionsASecondAndTheOneWayBackIsFoundInTime) {
  size_t asks = 0;
  const auto count =
      apply({counting(only(node.host()), world.client_hosts(), wire::Type::ask_attestation, asks)});
  const auto attack = separate(only(node.host()), relays());
  world.run_for(10s);
  asks = 0;
  world.run_for(10s);
  EXPECT_LE(asks, 2 * 10);
  for (const ClientHost* way : {servers[3], servers[9], servers[15]}) {
    auto others = separate(world.client_hosts() & ~only(way->host()), relays());
    const auto line = separate(only(way->host()), world.client_hosts() & ~only(node.host()));
    auto last = separate(only(way->host()), relays());
    world.run_for(10s);
    asks = 0;
    world.run_for(10s);
    EXPECT_LE(asks, 8 * 10 + 23 + 4);  // The guide in each round, and one round's worth more.
    EXPECT_EQ(node.status(), Status::stale);
    last.lift();
    EXPECT_TRUE(becomes(node, Status::fresh, kClientDeadline));
  }
}

class FullBlocks : public ChainStory {
 protected:
  static constexpr size_t kBytes = 600'000;
  FullBlocks() : ChainStory(2, {.block_bytes = kBytes}) {}
};

// The few transactions that a node lacks lie in every segment, so wrong ones spoil them all.
TEST_F(FullBlocks, ACorruptNeighbourCostsOneMoreSketchAndIsNotAskedAgain) {
  world.network.link(node.host(), servers.front()->host()).delay = 60ms;
  // With a mempool it takes heads.
  const Block& first = mine({.bytes = 1000});
  node.learn(miner::loose_transactions(*first.block));
  publish(first);
  world.network.link(node.host(), servers.back()->host()).delay = 1ms;
  const auto attack = separate(only(node.host()), relays());
  world.run_for(5s);
  servers.back()->turn_rogue(RogueKind::corrupt);
  for (int count = 0; count < 3; ++count) {
    const Block& block = mine({.bytes = kBytes});
    std::vector<ledger::TxPtr> known = miner::loose_transactions(*block.block);
    std::erase_if(known, [index = 0](const auto&) mutable { return index++ % 30 == 0; });
    node.learn(known);
    const uint64_t before = node.client().counters().data_bytes;
    publish(block);
    EXPECT_LT(node.client().counters().data_bytes - before, kBytes / 3);
    EXPECT_EQ(node.client().counters().failed_checks, 1U);
  }
}

TEST_F(ChainStory, NoNeighbourIsOfferedABlockWhoseParentTheRelaysDefer) {
  const auto run = world.blocks.mine_branch(world.blocks.best(), 10);
  std::set<ledger::Hash> offered;
  const auto note = [&](const Packet& packet) {
    if (const auto offer = sealed_message<wire::Offer>(packet))
      offered.insert(offer->info.header.hash());
    return true;
  };
  const auto noting = apply({{only(pool.host()), world.client_hosts(), Harm::none, note}});
  for (const Block* block : std::span(run).subspan(1)) pool.submit(*block);
  world.run_for(4s);
  EXPECT_EQ(offered, std::set{run[1]->hash});
  pool.submit(*run.front());
  EXPECT_TRUE(world.run_until([&] { return saved(*run.back()) && everywhere(*run.back()); }, 5s));
}

}  // namespace
}  // namespace tessera::sim
