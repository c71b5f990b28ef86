// Forecasts that reach a stranded client through its neighbours, and neighbours that fail it.
#include "chain_story.h"
#include "wire/signed_pages.h"

namespace tessera::sim {
namespace {

using Transactions = std::vector<ledger::TxPtr>;

class PassedPages : public ChainStory {
 protected:
  static constexpr size_t kBytes = 600'000;
  static constexpr Duration kOneWay = 50ms;

  // The first server is the node's nearest.
  PassedPages() : ChainStory(2, {.block_bytes = kBytes}) {
    world.network.link(node.host(), servers[0]->host()).delay = kOneWay;
    world.network.link(node.host(), servers[1]->host()).delay = kOneWay + 30ms;
  }

  Interference strand(Hosts clients) { return separate(clients, relays()); }
  void make_public(const Transactions& transactions) {
    pool.send_ahead(transactions, client::Audience::everyone);
    second_pool.send_ahead(transactions, client::Audience::everyone);
  }
  // So many in a hundred of its transactions are public.
  const Block& foretell(size_t percent = 95, Duration ahead = 4s) {
    const Block& block = mine({.bytes = kBytes});
    Transactions transactions = miner::loose_transactions(*block.block);
    transactions.resize(transactions.size() * percent / 100);
    make_public(transactions);
    world.run_for(ahead);
    return block;
  }

  struct Cost {
    Duration time{};  // from when the first server holds the block
    uint64_t requests = 0;
    uint64_t bytes = 0;
  };
  Cost deliver(const Block& block) {
    const client::Counters before = node.client().counters();
    pool.submit(block);
    EXPECT_TRUE(world.run_until([&] { return servers[0]->holds(block); }, 5s));
    const Time held = world.now();
    EXPECT_TRUE(world.run_until([&] { return node.holds(block); }, 5s));
    const client::Counters after = node.client().counters();
    return {world.now() - held, after.requests - before.requests,
            after.data_bytes - before.data_bytes};
  }
  void expect_one_push(const Block& block, Duration way = kOneWay) {
    const Cost cost = deliver(block);
    EXPECT_EQ(cost.requests, 0U);
    EXPECT_LT(cost.bytes, kBytes / 4);
    EXPECT_LT(cost.time, way + 30ms);
  }
  uint64_t page_bytes() const { return node.client().counters().forecast_bytes; }

  // The first server says this to the node in place of each of its lists, under its true seal.
  Tap lying(const std::function<void(wire::SignedPages&)>& falsify) {
    return {only(servers[0]->host()), only(node.host()), Harm::impairs, [=, this](Packet& packet) {
              auto pages = sealed_message<wire::SignedPages>(packet);
              if (!pages) return true;
              falsify(*pages);
              Bytes forged(packet.bytes.begin(), packet.bytes.begin() + sizeof(wire::Envelope));
              append(forged, encoded(*pages));
              append_plain(forged, wire::siphash(first_servers_secret(), forged));
              packet.bytes = std::move(forged);
              return true;
            }};
  }
  wire::Secret first_servers_secret() const {
    wire::Secret secret{};
    for (const Packet& packet : *from_first_server) {
      if (wire::type_of(packet.bytes) == wire::Type::greeting)
        secret = wire::parse<wire::Greeting>(wire::unsealed_payload(packet.bytes))->secret;
    }
    return secret;
  }

  ClientHost& second_pool = world.add_client({.pool_key = 2});
  const Recording from_first_server = record(world, only(servers[0]->host()), only(node.host()));
};

TEST_F(PassedPages, MakeEachBlockOnePushToAStrandedClientWithNoMempool) {
  const auto hijack = strand(only(node.host()));
  for (int round = 0; round < 3; ++round) expect_one_push(foretell());
}

TEST_F(PassedPages, ComeDownAChainOfStrandedServers) {
  const auto hijack = strand(only(node.host()) | only(servers[1]->host()));
  const auto line = separate(only(node.host()), only(servers[0]->host()));
  world.run_for(5s);
  const Duration way = world.network.link(servers[0]->host(), servers[1]->host()).delay +
                       world.network.link(servers[1]->host(), node.host()).delay;
  for (int round = 0; round < 2; ++round) expect_one_push(foretell(), way);
}

TEST_F(PassedPages, ReachAStrandedPoolThatHasAMempool) {
  ClientHost& victim = world.add_client({.pool_key = 3});
  victim.start();
  victim.learn(miner::loose_transactions(*publish(mine()).block));
  ASSERT_TRUE(world.run_until([&] { return victim.knows(*servers[0]); }, 10s));
  const auto hijack = strand(only(victim.host()));
  foretell(95, 6s);
  EXPECT_FALSE(victim.pages().empty());
  EXPECT_GT(victim.client().counters().forecast_bytes, kBytes * 9 / 10);
}

// Their pushed sketches wait while a block is fetched, and are then taken all at once.
TEST_F(PassedPages, DoNotMakeAHomeLineSeemFast) {
  ClientHost& victim = world.add_client({.line = {.down_mbit = 50}});
  victim.start();
  ASSERT_TRUE(world.run_until([&] { return victim.knows(*servers[0]); }, 10s));
  const auto hijack = strand(only(victim.host()));
  world.run_for(4s);
  auto no_data = apply({{~Hosts{}, only(victim.host()), Harm::impairs, [](const Packet& packet) {
                           return wire::type_of(packet.bytes) != wire::Type::data;
                         }}});
  pool.submit(mine({.bytes = kBytes}));
  for (int round = 0; round < 4; ++round) {
    const Transactions transactions = miner::loose_transactions(*mine({.bytes = kBytes}).block);
    victim.learn(transactions);
    make_public(transactions);
    world.run_for(500ms);
  }
  no_data.lift();
  world.run_for(3s);
  ASSERT_GE(victim.pages().size(), 4U);
  EXPECT_LT(victim.client().memory().downlink_bytes_per_s, transfer::mbit_to_bytes_per_s(100));
}

TEST_F(PassedPages, AreOnlyThoseThatARelayHasSigned) {
  size_t lies = 0;
  const auto liar = apply({lying([&](wire::SignedPages& pages) {
    for (wire::PageInfo& page : pages.push.list.pages) {
      page.merkle_root.bytes[0] ^= 1;
      ++lies;
    }
  })});
  const auto hijack = strand(only(node.host()));
  world.run_for(4s);
  const Recording asked = record(world, only(node.host()), only(servers[0]->host()));
  const Block& block = foretell();
  ASSERT_GT(lies, 0U);
  for (const Packet& packet : *asked) EXPECT_NE(wire::type_of(packet.bytes), wire::Type::request);
  EXPECT_GT(page_bytes(), kBytes * 9 / 10) << "The other server has brought them.";
  EXPECT_LT(deliver(block).bytes, kBytes / 3);
}

// Their signatures have no time. The first server's pages are all of transactions that no block
// has.
TEST_F(PassedPages, ThatAreOldCostOneDownloadAndNoMore) {
  const Block& never_mined = foretell();
  const auto frozen = apply({{relays(), only(servers[0]->host()), Harm::none, [](Packet& packet) {
                                return wire::type_of(packet.bytes) != wire::SignedPages::kType;
                              }}});
  const std::set<ledger::Hash> old = servers[0]->pages();
  ASSERT_FALSE(old.empty());
  const auto hijack = strand(only(node.host()));
  const Block& block = mine({.parent = never_mined.header.parent, .bytes = kBytes});
  make_public(miner::loose_transactions(*block.block));
  world.run_for(4s);
  ASSERT_EQ(servers[0]->pages(), old);
  const Cost cost = deliver(block);
  EXPECT_LT(cost.time, 1s);
  EXPECT_LT(cost.bytes, 2 * kBytes);
  EXPECT_EQ(node.tip(), &block);
  EXPECT_EQ(node.status(), Status::fresh);
}

TEST_F(PassedPages, WithWrongBytesComeFromAnotherServer) {
  const auto hijack = strand(only(node.host()));
  world.run_for(4s);
  Interference corrupt =
      apply({{only(servers[0]->host()), only(node.host()), Harm::impairs, [](Packet& packet) {
                if (wire::type_of(packet.bytes) == wire::Type::data) packet.bytes[40] ^= 1;
                return true;
              }}});
  const Block& block = foretell();
  corrupt.lift();
  for (const ledger::Hash& page : node.pages())
    EXPECT_TRUE(servers[0]->pages().contains(page) || servers[1]->pages().contains(page));
  EXPECT_LT(deliver(block).bytes, kBytes / 3);
}

TEST_F(PassedPages, ComeFromAnotherServerWhenTheFirstHasRestartedOrGone) {
  const auto hijack = strand(only(node.host()));
  expect_one_push(foretell());
  servers[0]->stop();
  const Block& block = foretell(95, 6s);
  const uint64_t before = node.client().counters().data_bytes;
  publish(block);
  EXPECT_LT(node.client().counters().data_bytes - before, kBytes / 4);

  servers[0]->start();
  world.run_for(40s);
  servers[1]->stop();
  expect_one_push(foretell(95, 8s));
}

TEST_F(PassedPages, CostNoTimeWhenTheyAreTooFew) {
  ClientHost& plain = world.add_client({.forecasts = false});
  for (const ClientHost* server : servers)
    world.network.link(plain.host(), server->host()) =
        world.network.link(node.host(), server->host());
  plain.start();
  ASSERT_TRUE(world.run_until([&] { return plain.knows(*servers[0]); }, 10s));
  const auto hijack = strand(only(node.host()) | only(plain.host()));
  publish(foretell(0, 10s));
  for (const size_t percent : {10, 30, 60}) {
    const Block& block = foretell(percent);
    pool.submit(block);
    ASSERT_TRUE(world.run_until([&] { return plain.holds(block); }, 5s));
    EXPECT_TRUE(world.run_until([&] { return node.holds(block); }, 20ms)) << percent;
    ASSERT_TRUE(arrives(block, 5s));
  }
}

TEST_F(PassedPages, LeaveALargeHeadToTheLanes) {
  const auto hijack = strand(only(node.host()));
  publish(foretell());
  const Recording seen = record(world, world.client_hosts(), only(node.host()));
  EXPECT_LT(deliver(foretell(75)).bytes, kBytes * 2 / 3);
  for (const Packet& packet : *seen) EXPECT_FALSE(sealed_message<wire::PassedRecipe>(packet));
}

TEST_F(PassedPages, GoOnAtTheOnlyServerAfterBlocksThatNoForecastHad) {
  const auto hijack = separate(only(node.host()), relays() | only(servers[1]->host()));
  for (int round = 0; round < 6; ++round) publish(foretell(0, 6s));
  const Block& block = foretell();
  EXPECT_GT(page_bytes(), kBytes * 9 / 10);
  EXPECT_LT(deliver(block).bytes, kBytes) << "Its lanes have turned to bodies, and are stopped.";
}

TEST_F(PassedPages, ComeFromAServerThatHadPausedItsForecast) {
  for (uint32_t variant = 1; variant <= 2; ++variant) {
    const ledger::Hash parent = node.client().tip().hash;
    make_public(miner::loose_transactions(
        *mine({.parent = parent, .bytes = kBytes, .variant = 2 * variant}).block));
    world.run_for(4s);
    publish(mine({.parent = parent, .bytes = kBytes, .variant = 2 * variant + 1}));
  }
  ClientHost& late = world.add_client();
  late.name_neighbour(*servers[0]);
  const auto hijack = separate(only(late.host()), relays() | only(servers[1]->host()));
  const size_t pages = servers[0]->pages().size();
  make_public(miner::loose_transactions(
      *mine({.parent = node.client().tip().hash, .bytes = kBytes, .variant = 9}).block));
  world.run_for(4s);
  ASSERT_EQ(servers[0]->pages().size(), pages);
  late.start();
  EXPECT_TRUE(world.run_until([&] { return !late.pages().empty(); }, 10s));
}

TEST_F(PassedPages, EndWhenTheRelaysAreBack) {
  Interference hijack = strand(only(node.host()));
  expect_one_push(foretell());
  hijack.lift();
  world.run_for(5s);
  const auto served = [&] {
    return servers[0]->client().serving(servers[0]->clock.now())->sent_bytes +
           servers[1]->client().serving(servers[1]->clock.now())->sent_bytes;
  };
  const uint64_t before = served();
  foretell();
  EXPECT_LT(served() - before, kBytes / 20);
  EXPECT_GT(page_bytes(), kBytes * 3 / 2);
}

TEST_F(PassedPages, TakeNothingOfABudgetThatIsLeftForBlocks) {
  ClientHost& poor = world.add_client({.serves_mbit = 200, .serves_gb_per_day = 0.002});
  poor.start();
  ASSERT_TRUE(world.run_until([&] { return node.knows(poor); }, 30s));
  const auto hijack = separate(only(node.host()), ~(only(node.host()) | only(poor.host())));
  const Block& block = foretell(95, 10s);
  EXPECT_EQ(page_bytes(), 0U);
  publish(block);
}

}  // namespace
}  // namespace tessera::sim
