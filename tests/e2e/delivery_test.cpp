// The main job, and what must never be delivered.
#include "config/roster_file.h"
#include "e2e/network.h"
#include "store/chain.h"
#include "store/memory_disk.h"

namespace tessera::e2e {
namespace {

using Delivery = Network;
using miner::Flaw;

TEST_F(Delivery, UpSubmitAndFollowWorkFromThreeTerminals) {
  Process up({"tessera-lab", "up", "--dir", files_.dir, "--relays", "3"});
  ASSERT_TRUE(eventually([&] { return exists(files_.roster_file()); }));
  const Follower follower(files_.roster_file());
  miner_.emplace(ledger::ChainParams::tessera());
  submit_prefix();
  EXPECT_TRUE(follower.reaches(extend(1, 1'500'000, {"--key", files_.pool_key_file()})));
  EXPECT_TRUE(follower.becomes("fresh"));
  EXPECT_THAT(up.stop(SIGINT), Succeeds());
  EXPECT_TRUE(follower.becomes("stale"));
}

TEST_F(Delivery, CrossesAddressFamilies) {
  ASSERT_NO_FATAL_FAILURE(bring_up(2));
  if (files_.roster->relays[0].addresses.size() == 1) GTEST_SKIP() << "This host has no ::1.";
  const Follower ipv4(files_.roster_file(), {"--bind", "127.0.0.1"});
  const Follower ipv6(files_.roster_file(), {"--bind", "::1"});
  for (const char* from : {"127.0.0.1", "::1"}) {
    const miner::Mined block = extend(1, 100'000, {"--bind", from});
    EXPECT_TRUE(ipv4.reaches(block));
    EXPECT_TRUE(ipv6.reaches(block));
  }
}

TEST_F(Delivery, TheMeshWorksOverIpv6Alone) {
  create(2);
  wire::Roster roster = *files_.roster;
  if (roster.relays[0].addresses.size() == 1) GTEST_SKIP() << "This host has no ::1.";
  std::erase_if(roster.relays[0].mesh_addresses, wire::is_ipv4);
  config::save_roster(files_.roster_file(), roster);
  start(0);
  start(1);
  submit_prefix();
  EXPECT_TRUE(advertises(1, extend(1, 100'000, {"--relay", "0"}).hash));
}

TEST_F(Delivery, ALoneRelayServesABlockButDoesNotCallItSaved) {
  ASSERT_NO_FATAL_FAILURE(bring_up(2));
  const Follower follower(files_.roster_file());
  crash(1);
  const miner::Mined block = miner_->mine({.bytes = 3000});
  EXPECT_THAT(submit({block.bytes}, {"--timeout", "5"}), Exits(3, "not confirmed"));
  EXPECT_TRUE(follower.reaches(block));
  start(1);
  EXPECT_THAT(submit({block.bytes}), Succeeds());
}

TEST_F(Delivery, EachFlawIsRejectedWithItsReasonAndNoFollowerHearsOfIt) {
  ledger::ChainParams chain = ledger::ChainParams::regtest();  // It can have every flaw.
  chain.max_block_bytes = 2'000'000;
  ASSERT_NO_FATAL_FAILURE(bring_up(2, "", chain));
  const Follower follower(files_.roster_file(), {"--block-events"});
  ASSERT_TRUE(follower.becomes("fresh"));
  // The miner's tests show that a chain names each flaw rightly. The submitter must be told the
  // same.
  store::MemoryDisk disk;
  store::Chain judge(disk, chain);
  for (const ledger::BlockPtr& block : miner_->prefix()) judge.accept(block);
  // The submitter's roster allows more, so that the relays must refuse the size themselves.
  replace_in(files_.roster_file(), "max_block_bytes = 2000000", "");
  std::vector<ledger::Hash> flawed;
  for (const Flaw flaw : miner::all_flaws(chain)) {
    const miner::Mined block = miner_->mine({.bytes = 3000, .flaw = flaw});
    flawed.push_back(block.hash);
    std::string reason = block.block
                             ? judge.accept(block.block).reason
                             : std::string(to_string(ledger::parse_block(block.bytes).fault));
    ASSERT_FALSE(reason.empty());
    // This one is refused from its offer, before any chain sees it.
    if (flaw == Flaw::too_large) reason = "outside the chain's limit of 2000000";
    EXPECT_THAT(submit({block.bytes}, {"--key", files_.pool_key_file()}), Exits(1, reason))
        << to_string(flaw);
  }
  EXPECT_TRUE(follower.reaches(extend(2)));
  for (const ledger::Hash& block : flawed) EXPECT_FALSE(follower.has_heard_of(block));
}

}  // namespace
}  // namespace tessera::e2e
