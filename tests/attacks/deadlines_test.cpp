// Ways that are hard to find, and on which a block is owed all the same.
#include "attacks/chain_story.h"
#include "sim/impostor.h"

namespace tessera::sim {
namespace {

class Carriers : public ChainStory {
 protected:
  Carriers() : ChainStory(3) {}

  Hosts server(size_t index) const { return only(servers[index]->host()); }
};

// The node reaches only the first server, and hears only relay 2. That server reaches no relay. Its
// guide is the second, which reaches all but relay 2, and no way to it.
TEST_F(Carriers, PassOnToTheNeighbourThatReachesTheRelay) {
  world.network.link(servers[0]->host(), servers[1]->host()).delay = 1ms;
  world.network.link(servers[0]->host(), servers[2]->host()).delay = 80ms;
  world.run_for(10s);
  const Hosts victim = only(node.host());
  const auto hijack = apply({cut(victim, ~server(0)), cut(~only(2), victim)});
  const auto first = separate(server(0), relays());
  const auto second = separate(server(1), only(2) | server(2));
  world.run_for(5s);
  pool.submit(mine());
  world.run_for(10s);
}

// The first server's own paths answer polls, and its guide is no better. Only the third can help.
TEST_F(Carriers, WhoseOwnPathsDropBlocksPassThemToANeighbour) {
  world.run_for(10s);
  const Hosts victim = only(node.host());
  const auto hijack = apply({cut(victim, ~server(0)), cut(~relays(), victim),
                             block_bodies(server(0) | server(1), relays())});
  world.run_for(20s);
  const Block& block = mine();
  node.submit(block);
  EXPECT_TRUE(world.run_until([&] { return world.relay(0).holds(block); }, 5s));
}

// The node hands the block to the last server, which hears the relays and no other server. The own
// paths of the next two drop it.
class OneWayCarrier : public ChainStory {
 protected:
  Hosts server(size_t index) const { return only(servers[index]->host()); }
};

TEST_F(OneWayCarrier, DepositsTheBlockThatItCarries) {
  const auto line = line_up();
  const auto alone = separate(only(node.host()), relays());
  const auto attack = apply({cut(server(3), relays()), cut(server(2), server(3)),
                             block_bodies(server(1) | server(2), relays())});
  world.run_for(20s);
  const Block& block = mine();
  node.submit(block);
  EXPECT_TRUE(world.run_until([&] { return world.relay(0).holds(block); }, 5s));
}

// The checker's verdict is part of the known bug.
class HardWays : public ChainStory {
 protected:
  HardWays() : ChainStory(6) {}
};

class SoundCarriers : public ChainStory {
 protected:
  static constexpr size_t kLarge = 990'000;

  SoundCarriers() : ChainStory(3, {.block_bytes = kLarge}) {}
};

// The block needs 2 s on this uplink, whose rate the node does not know.
TEST_F(SoundCarriers, GetNoDepositsThatCrowdOutAnUploadAfterItsStall) {
  world.network.set_line(node.host(), {.down_mbit = 100, .up_mbit = 4});
  const Hosts victim = only(node.host());
  for (HostId relay = 0; relay < world.relays.size(); ++relay)
    world.network.link(node.host(), relay).delay = 200us;
  const auto attack = apply({cut(victim, relays()), cut(~relays(), victim)});
  world.run_for(20s);
  auto stall = apply({block_bodies(~relays(), relays())});
  const Block& block = mine({.bytes = kLarge});
  node.submit(block);
  world.run_for(2s);
  stall.lift();
  EXPECT_TRUE(world.run_until([&] { return world.relay(0).holds(block); }, 4s));
}

class LongLine : public ChainStory {
 protected:
  LongLine() : ChainStory(6) {}
};

// Only the first carrier takes a sidestep, so the block must be deposited.
TEST_F(LongLine, OfCarriersWhoseOwnPathsDropABlockGetsItOut) {
  const Hosts victim = only(node.host());
  const auto line = line_up();
  const auto attack =
      apply({cut(victim, relays()), cut(~relays(), victim), block_bodies(stranded(), relays())});
  world.run_for(20s);
  node.submit(mine());
  world.run_for(10s);
}

TEST_F(LongLine, OfSuchCarriersTakesThreeBlocksInTheTimeOfOne) {
  const Hosts victim = only(node.host());
  const auto line = line_up();
  const auto attack =
      apply({cut(victim, relays()), cut(~relays(), victim), block_bodies(stranded(), relays())});
  world.run_for(20s);
  for (int count = 0; count < 3; ++count) node.submit(mine());
  EXPECT_TRUE(world.run_until([&] { return world.relay(0).holds(world.blocks.best()); }, 5s));
}

// They had deferred each block for its parent, and were cut off before they could say more.
TEST_F(LongLine, BringsTheReceiptsOfARunAllAtOnce) {
  const auto run = world.blocks.mine_branch(publish(mine()), 20);
  for (const Block* block : std::span(run).subspan(1)) node.submit(*block);
  world.run_for(2s);
  const auto attack = hijack();
  const auto line = line_up();
  world.run_for(8s);
  servers.front()->submit(*run.front());
  EXPECT_TRUE(world.run_until([&] { return node.result(*run.back()) != nullptr; }, 2s));
}

// Every server has had it from that relay, and so none takes it to be carried.
TEST_F(LongLine, OfServersThatHaveALostLoserBringsItBackToTheRelays) {
  const Block& parent = publish(mine());
  publish(mine_on(parent));
  const auto line = line_up();
  RelayHost& holder = world.relay(0);
  holder.back_up_disk();
  auto kept = apply({block_bodies(~Hosts{}, only(1) | only(2))});
  const Block& loser = mine_on(parent);
  node.submit(loser);
  world.run_for(12s);  // No server carries it any more.
  ASSERT_TRUE(holder.holds(loser));
  const auto attack = apply({block_bodies(stranded(), relays())});
  holder.harm_disk(DiskFault::old);
  holder.start();
  kept.lift();
  EXPECT_TRUE(world.run_until([&] { return holder.holds(loser); }, 5s));
}

class SecretiveGuide : public ChainStory {
 protected:
  SecretiveGuide() : ChainStory(6) {}

  Hosts server(size_t index) const { return only(servers[index]->host()); }
};

// The guide passes on attestations and no news. The second server would carry.
TEST_F(SecretiveGuide, ARacesLoserArrivesThoughTheGuideNeverNamesIt) {
  const Block& parent = publish(mine());
  publish(mine_on(parent));
  const Hosts victim = only(node.host());
  const auto no_news = [](Packet& packet) {
    return wire::type_of(packet.bytes) != wire::Type::have;
  };
  const auto attack = apply({cut(victim, relays()),
                             cut(~relays() & ~server(0), victim),
                             {server(0), victim, Harm::impairs, no_news}});
  world.run_for(40s);
  pool.submit(mine_on(parent));
  world.run_for(10s);
}

// Each hop must have found its guide before the next can.
TEST_F(HardWays, TheEndOfALongChainStaysFreshAsAHijackBegins) {
  for (size_t place = 1; place < servers.size(); ++place)
    world.network.link(servers[place - 1]->host(), servers[place]->host()).delay = 120ms;
  for (int round = 0; round < 5; ++round) {
    world.run_for(30200ms);
    const auto line = line_up();
    const auto attack = hijack();
    world.run_for(10s);
  }
}

class OnlyNeighbour : public ChainStory {
 protected:
  OnlyNeighbour() : ChainStory(1) {}

  Hosts server() const { return only(servers[0]->host()); }
};

// The node's own paths answer polls, so it seems to need no carrier.
TEST_F(OnlyNeighbour, ThatIsNotHeardCarriesABlockThatTheNodesOwnPathsDrop) {
  world.run_for(10s);
  const Hosts victim = only(node.host());
  const auto attack = apply({block_bodies(victim, relays()), cut(server(), victim)});
  world.run_for(20s);
  const Block& block = mine();
  node.submit(block);
  EXPECT_TRUE(world.run_until([&] { return world.relay(0).holds(block); }, 5s));
}

// Its uplink has not been measured, and the polls that it passes on take more than is assumed.
TEST_F(OnlyNeighbour, UploadsABlockWhileItCarriesManyPolls) {
  const Hosts victim = only(node.host());
  const Recording recording = record(world, victim, server());
  {
    const auto attack = apply({cut(victim, relays()), cut(server(), victim)});
    world.run_for(10s);
  }
  const auto found = std::ranges::find_if(*recording, [](const Packet& each) {
    const auto carried = wire::Carried::split(each.bytes);
    return carried && wire::type_of(carried->rest) == wire::Type::poll;
  });
  ASSERT_NE(found, recording->end());
  const Packet& poll = *found;
  for (Duration at = 0s; at < 5s; at += 500us) world.network.inject(poll, at);
  world.run_for(500ms);
  // The first push leaves at once in any case.
  auto loss = apply({block_bodies(server(), relays())});
  const Block& block = mine({.bytes = 3000});
  servers[0]->submit(block);
  world.run_for(100ms);
  loss.lift();
  EXPECT_TRUE(world.run_until([&] { return world.relay(0).holds(block); }, 2s));
}

// Each relay has refused the body that came from it.
TEST_F(OnlyNeighbour, WhoseFirstUploadWasGarbledGetsTheBlockOutLater) {
  const auto attack = hijack();
  world.run_for(10s);
  const auto flip = [forger = Forger(world)](Packet& packet) mutable {
    if (wire::type_of(packet.bytes) != wire::Type::upload) return true;
    const ByteView sent = wire::Sealed::split(packet.bytes)->payload;
    Bytes payload(sent.begin(), sent.end());
    payload.back() ^= 1;
    forger.reseal(packet, wire::Type::upload, payload);
    return true;
  };
  auto fault = apply({{server(), relays(), Harm::impairs, flip}});
  const Block& block = mine({.bytes = 0});
  node.submit(block);
  world.run_for(2s);
  ASSERT_FALSE(world.relay(0).holds(block));
  fault.lift();
  EXPECT_TRUE(world.run_until([&] { return world.relay(0).holds(block); }, 5s));
}

// It stands for a carrier that must first find its own way. The relays' many addresses take polls
// too.
class LateCarrier : public ChainStory, public testing::WithParamInterface<int> {
 protected:
  LateCarrier() : ChainStory(1, {.addresses_per_relay = 8, .block_bytes = kBlockBytes}) {}
};

TEST_P(LateCarrier, IsFoundBeforeTheLastProofRunsOut) {
  world.run_for(20s + GetParam() * 250ms);
  const Hosts victim = only(node.host());
  const Hosts carrier = only(servers[0]->host());
  const auto attack = apply({cut(victim, relays()), cut(carrier, victim)});
  auto wait = apply({cut(victim, carrier)});
  world.run_for(2200ms);
  wait.lift();
  EXPECT_FALSE(becomes(node, Status::stale, 10s));
}
INSTANTIATE_TEST_SUITE_P(AtAnyMoment, LateCarrier, testing::Range(0, 4));

// Its attestations come all along, so the node has no reason to search.
TEST_F(OnlyNeighbour, WhoseAnswersToPollsWereLostIsAskedForARacesLoser) {
  const auto attack = hijack();
  const Block& parent = publish(mine());
  publish(mine_on(parent));
  const auto no_poll = [](Packet& packet) {
    const auto type = wire::type_of(packet.bytes);
    return type != wire::Type::watch && type != wire::Type::greet;
  };
  auto loss = apply({{only(node.host()), server(), Harm::none, no_poll}});
  ASSERT_TRUE(world.run_until([&] { return !node.client().neighbours()[0].answers; }, 10s));
  loss.lift();
  world.run_for(1s);
  const Block& loser = mine_on(parent);
  servers[0]->submit(loser);
  EXPECT_TRUE(arrives(loser, 5s));
}

// The polls of a relay that has died take seconds to show that.
TEST_F(OnlyNeighbour, DoesNotGoBackToARelayThatGaveNoAttestation) {
  world.network.link(servers[0]->host(), 0).delay = 1ms;
  for (const HostId relay : {1, 2}) world.network.link(servers[0]->host(), relay).delay = 60ms;
  world.run_for(20s);
  const auto attack = hijack();
  world.run_for(40s);
  const auto no_attestation = [](Packet& packet) {
    return wire::type_of(packet.bytes) != wire::Type::attested;
  };
  const auto loss = apply({{only(0), server(), Harm::none, no_attestation}});
  world.run_for(2s);
  size_t asked = 0;
  const auto count = apply({counting(server(), only(0), wire::Type::ask_attestation, asked)});
  EXPECT_FALSE(becomes(node, Status::stale, 10s));
  EXPECT_EQ(asked, 0U);
}

// Its blind pushes go on until the receipts have come down, and each begins with an offer.
TEST_F(OnlyNeighbour, TellsOfBlocksToAPoolThatPushesManyBlindly) {
  const Block& parent = publish(mine());
  publish(mine_on(parent));
  const auto attack = hijack();
  world.run_for(20s);
  const Block& loser = mine_on(parent);
  const Block& withheld = mine_on(mine_on(loser));
  for (int count = 0; count < 105; ++count) pool.submit(mine_on(withheld));
  world.run_for(3s);
  servers[0]->submit(loser);
  EXPECT_TRUE(arrives(loser, 1s));
}

// Each download would find out for itself that the relays bring nothing, and spend the budget.
TEST_F(OnlyNeighbour, BringsALongBranchPastNearRelaysThatSendNoBlocks) {
  for (const HostId relay : {0, 1, 2}) world.network.link(node.host(), relay).delay = 5ms;
  world.network.link(node.host(), servers[0]->host()).delay = 55ms;
  world.run_for(20s);
  const auto attack = apply({block_bodies(relays(), only(node.host()))});
  world.observer.expect_backlog(105);
  const Block* tip = nullptr;
  for (int count = 0; count < 105; ++count) {
    tip = &mine({.bytes = 200});
    pool.submit(*tip);
  }
  world.run_for(10s);
  EXPECT_EQ(node.client().complete_work(), pool.client().complete_work());
}

class RogueGuide : public ChainStory {
 protected:
  RogueGuide() : ChainStory(2) {}

  // The node hears the relays, and can send to both servers. Only the rogue can answer.
  Interference hijack_one_way() {
    world.run_for(5s);
    servers[0]->turn_rogue(adversary::RogueKind::corrupt);
    const Hosts victim = only(node.host());
    return apply({cut(victim, relays()), cut(only(servers[1]->host()), victim)});
  }
};

TEST_F(RogueGuide, WhoseAttestationsAreTrueKeepsNoBlockFromAOneWayPath) {
  const auto attack = hijack_one_way();
  world.run_for(40s);  // No relay pushes to it any more.
  publish(mine());
}

TEST_F(RogueGuide, NorOneOfTheNodesOwn) {
  const auto attack = hijack_one_way();
  world.run_for(40s);
  const Block& block = mine();
  node.submit(block);
  EXPECT_TRUE(world.run_until([&] { return world.relay(0).holds(block); }, 5s));
}

// The node lacks no work.
TEST_F(RogueGuide, NorARacesLoser) {
  const Block& parent = publish(mine());
  publish(mine_on(parent));
  const auto attack = hijack_one_way();
  world.run_for(40s);
  const Block& loser = mine_on(parent);
  pool.submit(loser);
  EXPECT_TRUE(arrives(loser, 4900ms));
}

// A client has a second path to each relay, which it polls only every 7 s. Each story is told at
// several moments of that period.
class SparePath : public ChainStory, public testing::WithParamInterface<int> {
 protected:
  SparePath() : ChainStory(1, {.addresses_per_relay = 2, .block_bytes = kBlockBytes}) {}
  void SetUp() override {
    // One address of each relay is the slower, so the other is used.
    world.network.add_tap({world.client_hosts(), relays(), Harm::none, [this](Packet& packet) {
                             if (packet.destination !=
                                     world.roster->relays[packet.to].addresses[GetParam() % 2] ||
                                 world.network.harm(packet.from, packet.to) != Harm::none) {
                               return true;
                             }
                             world.network.inject(packet, 100ms);
                             return false;
                           }});
    ChainStory::SetUp();
    world.run_for(5s + GetParam() * 1s);
  }
};

TEST_P(SparePath, TakesNoOfferWithAPassFromBeforeARestart) {
  RelayHost& relay = world.relay(0);
  const auto alone = separate(only(0), ~only(node.host()) & ~only(0));
  relay.job_time = 1h;
  const Block& block = mine();
  node.submit(block, {.first = {0}, .only_first = true});
  world.run_for(500ms);
  ASSERT_FALSE(relay.holds(block));
  relay.cut_power();
  relay.job_time = 2ms;
  relay.start();
  EXPECT_TRUE(world.run_until([&] { return relay.holds(block); }, 2s));
}

// As pools' seed 662000501, where a server sent what it carried down such a path for 7 s.
TEST_P(SparePath, DoesNotKeepARelayInReachAfterACut) {
  const auto attack = separate(only(pool.host()), relays());
  world.run_for(3s);
  for (const client::RelayView& relay : pool.client().relays(pool.clock.now()))
    EXPECT_FALSE(relay.reachable);
}

// The carrier chooses the relay's address, and so the one from which the relay asks for the block.
TEST_P(SparePath, TakesNoUploadWhileTheOtherIsCarried) {
  const Hosts victim = only(node.host());
  const auto attack = apply({cut(victim, relays()), cut(~only(0), victim)});
  world.run_for(20s);
  const auto remote = [&](size_t path) {
    return node.client().relays(node.clock.now())[0].paths[path].remote;
  };
  // The spare goes round the addresses, and has just left the other's.
  world.run_until([&] { return remote(0) == remote(1); }, 15s);
  ASSERT_TRUE(world.run_until([&] { return remote(0) != remote(1); }, 15s));
  const auto from_the_spare = [&](Packet& packet) {
    packet.source = remote(1);
    return true;
  };
  const auto choice = apply({{only(0), victim, Harm::none, from_the_spare}});
  // The pushes are lost, so the relay has to ask.
  auto loss = apply({block_bodies(victim, ~Hosts{})});
  const Block& block = mine();
  node.submit(block);
  world.run_for(1s);
  loss.lift();
  EXPECT_TRUE(world.run_until([&] { return world.relay(0).holds(block); }, 2s));
}
INSTANTIATE_TEST_SUITE_P(AtAnyMoment, SparePath, testing::Range(0, 7));

using LastRelay = Story;

TEST_F(LastRelay, GetsABlockFromAHiddenAddressThoughItHearsNoPeer) {
  ClientHost& hider = world.add_client({.pool_key = 1, .hidden_addresses = 1});
  hider.start();
  world.run_for(5s);
  const auto hijack = separate(only(hider.host()), relays());
  for (const size_t relay : {1, 2}) world.relay(relay).kill();
  world.run_for(10s);
  const Block& block = mine();
  hider.submit(block);
  EXPECT_TRUE(world.run_until([&] { return world.relay(0).holds(block); }, 9s));
}

using OnlyHolder = Story;

// The hidden address has had the block from that relay, so it seemed to have got out.
TEST_F(OnlyHolder, OfARacesLoserLosesItsDiskAndAHiddenAddressSendsItAgain) {
  ClientHost& hider = world.add_client({.pool_key = 1, .hidden_addresses = 1});
  hider.start();
  world.run_for(5s);
  const Block& parent = publish(mine());
  publish(mine_on(parent));
  RelayHost& holder = world.relay(0);
  holder.back_up_disk();
  auto kept = apply({block_bodies(~Hosts{}, only(1) | only(2))});
  const Block& loser = mine_on(parent);
  hider.submit(loser);
  world.run_for(4s);
  ASSERT_TRUE(holder.holds(loser));
  const auto hijack = separate(only(hider.host()), relays());
  holder.harm_disk(DiskFault::old);
  holder.start();
  world.run_for(1s);
  kept.lift();
  EXPECT_TRUE(world.run_until([&] { return holder.holds(loser); }, 12s));
}

class Impostor : public ChainStory {
 protected:
  Impostor() : ChainStory(1, {.block_bytes = kBlockBytes, .prefix_blocks = 1200}) {}
};

// The server has none of that chain, and tells of it by turns with the true tip.
TEST_F(Impostor, WhoseTipAServerPassesOnHasNobodyReadItsHeadersForEver) {
  const auto attack = hijack();
  const auto lies = apply(impostor(world, 0, Imposture::fake_chain));
  world.run_for(3s);
  size_t pages = 0;
  const auto count =
      apply({counting(only(servers[0]->host()), only(node.host()), wire::Type::headers, pages)});
  for (int round = 0; round < 3; ++round) {
    publish(mine());
    world.run_for(2s);
  }
  EXPECT_LT(pages, 10U);
}

class SlowPeer : public Story {
 protected:
  SlowPeer() : Story({.relays = 2, .block_bytes = kBlockBytes, .prefix_blocks = 1200}) {}
};

// For a moment no small block comes whole, so many are asked for one by one.
TEST_F(SlowPeer, RefillsAnEmptyDiskInTimeAfterItsFirstAnswersWereLost) {
  world.relay(0).job_time = 20ms;
  world.network.link(0, 1).delay = 1ms;
  const auto no_slice = [](Packet& packet) {
    return wire::type_of(packet.bytes) != wire::Type::block_slice;
  };
  auto loss = apply({{only(0), only(1), Harm::none, no_slice}});
  world.relay(1).harm_disk(DiskFault::empty);
  world.relay(1).start();
  world.run_for(1s);
  loss.lift();
  EXPECT_TRUE(world.run_until([&] { return world.relay(1).holds(world.blocks.prefix_tip()); }, 2s));
}

using NearestRelay = Story;

// It answers every poll, so it seems to cover the others, which alone can prove anything.
TEST_F(NearestRelay, ThatGoesBackToAnOldTipMakesNobodyStale) {
  world.network.link(node.host(), 0).delay = 1ms;
  for (const HostId relay : {1, 2}) world.network.link(node.host(), relay).delay = 60ms;
  publish(mine());
  world.run_for(15s);
  const auto lies = apply({lying_relay(world, 0, Lie::old_tip)});
  EXPECT_FALSE(becomes(node, Status::stale, 20s));
}

class TwoAddresses : public Story {
 protected:
  TwoAddresses() : Story({.addresses_per_relay = 2, .block_bytes = kBlockBytes}) {}
};

// When both of its paths have lied the download ends, and the next knows nothing of that.
TEST_F(TwoAddresses, OfARelayThatSendsOnlyWrongBytesAreNotAskedAsFastAsItAnswers) {
  world.network.link(node.host(), 0).delay = 1ms;
  const auto alone = separate(only(node.host()), only(1) | only(2));
  world.run_for(15s);
  const auto lies = apply({lying_relay(world, 0, Lie::corrupt_data)});
  for (int count = 0; count < 3; ++count) pool.submit(mine({.bytes = 0}));
  size_t sent = 0;
  const auto count =
      apply({{only(node.host()), only(0), Harm::none, [&](Packet&) { return ++sent > 0; }}});
  world.run_for(5s);
  EXPECT_LT(sent, 200U);
}

}  // namespace
}  // namespace tessera::sim
