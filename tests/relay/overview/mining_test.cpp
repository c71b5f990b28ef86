// Who is for the blocks of one relay's chain, and how it learns whose each block is.
#include <gmock/gmock.h>

#include "overview/miners_exchange.h"

namespace tessera::overview {
namespace {

using ledger::Entry;
using ledger::Height;
using testing::ElementsAre;
using testing::IsEmpty;
using Proof = Claim::Proof;
using SiteName = std::pair<std::string, std::string>;

Claim claim_of(const Entry& entry, const SiteName& by, Proof proof = Proof::signature) {
  const wire::SiteMark site = proof == Proof::signature ? wire::site_mark_of(by.second) : 0;
  return {entry.hash, entry.height, wire::mark_of(by.first), site, proof};
}

const SiteName kNorth{"north", ""};
const SiteName kSouth{"south", ""};

class Tally : public testing::Test {
 protected:
  explicit Tally(const ledger::ChainParams& params = ledger::ChainParams::tessera())
      : tree(params) {
    for (const char* name : {"north", "south", "idle"})
      roster.pools.push_back({name, {wire::PublicKey{ledger::sha256(bytes_of_text(name)).bytes}}});
    restart({});
    run(1s);
  }

  void restart(const Bytes& record) {
    mining = {};
    mining.set_roster(roster);
    mining.restore(record);
    mining.set_stated(stated);
    watch = {now};
  }
  Chain chain() const { return {tree, *tip}; }
  const Entry* grow(const Entry* top) {
    const ledger::Header header{.parent = top->hash, .bits = top->header.bits, .nonce = ++nonce};
    return tree.add_checked(header, header.hash());
  }
  void sign(const SiteName& site, const Entry* block) {
    const wire::Life life{block->hash, wire::site_mark_of(site.second)};
    mining.on_life(wire::mark_of(site.first), wire::with_signature(life, {}), chain(), now);
  }
  void run(Duration time) {
    for (const Instant end = now + time; now < end;) {
      now += 1s;
      mining.review(chain(), watch, now);
      for (const SiteName& site : following) sign(site, tip);
      mining.review(chain(), watch, now);
    }
  }
  // Of each ten blocks so many are north's, and the last ones south's. The rest are nobody's.
  void mine(int tens, int norths = 6, int souths = 4) {
    for (int i = 0; i < 10 * tens; ++i) {
      tip = grow(tip);
      if (i % 10 < norths) mining.owners().take(claim_of(*tip, north, proof));
      if (i % 10 >= 10 - souths) mining.owners().take(claim_of(*tip, kSouth));
      if (i % 100 == 99) run(1s);
    }
    run(1s);
  }
  int against_tip() const { return mining.count().steps.at(0).against; }
  std::optional<Height> safe(double limit = 20) const {
    const std::optional<uint32_t> depth = mining.count().depth_within(limit);
    return depth ? std::optional(tip->height - *depth) : std::nullopt;
  }

  ledger::HeaderTree tree;
  const Entry* tip = tree.root();
  uint32_t nonce = 0;
  wire::Roster roster;
  PoolPercent stated;
  Mining mining;
  Mining::Watch watch;
  SiteName north = kNorth;
  Proof proof = Proof::signature;
  std::set<SiteName> following{kNorth, kSouth};
  Instant now{1000h};
};

TEST_F(Tally, ABlockCountsOnlyForThoseWhoHaveSignedItOrADescendant) {
  mine(10);
  EXPECT_EQ(safe(), 100);
  following.erase(kNorth);
  const Entry* fork = tip;
  mine(1, 0, 10);
  for (const Entry* elsewhere : {fork, fork->parent, grow(grow(fork))}) {
    sign(kNorth, elsewhere);
    run(1s);
    EXPECT_EQ(against_tip(), 60);
    EXPECT_EQ(safe(), 100);
    EXPECT_EQ(safe(60), 110);
  }
  sign(kNorth, grow(tip->parent));
  run(1s);
  EXPECT_EQ(safe(), 109);
  sign(kNorth, fork);
  run(1s);
  EXPECT_EQ(safe(), 109) << "an old sign undoes nothing";
}

TEST_F(Tally, ASiteIsDarkAfter20SecondsAndCountsAgainOnceItHasHadTimeForItsBranch) {
  mine(10);
  following.erase(kNorth);
  const Entry* last = tip;
  mine(1, 0, 10);
  for (int second = 0; second < 20; ++second) {
    EXPECT_EQ(mining.count().dark, 0);
    sign(kNorth, last);
    run(1s);
  }
  EXPECT_EQ(mining.count().dark, 60);
  EXPECT_THAT(mining.dark_pools(), ElementsAre("north"));
  following.insert(kNorth);
  run(Mining::kReturn);
  EXPECT_EQ(mining.count().dark, 0);
  EXPECT_EQ(safe(), 100);
  run(1s);
  EXPECT_EQ(safe(), 110);
}

TEST_F(Tally, NeitherBlocksNorTimeNorARestartEndTheHoldOfALongCut) {
  mine(10);
  following.erase(kNorth);
  mine(900, 0, 10);
  now += 100 * 24h;
  restart(mining.record());
  run(19s);
  EXPECT_EQ(mining.count().dark, wire::Count::kUnknown);
  run(1s);
  EXPECT_EQ(mining.count().dark, 60);
  EXPECT_EQ(safe(), 100);
}

TEST_F(Tally, TheSharesAreOfTheLast2880BlocksAndASmallClosedPoolFades) {
  mine(300, 1, 9);
  mine(288, 3, 7);
  following.erase(kNorth);
  mine(1, 0, 10);
  EXPECT_EQ(against_tip(), 30);
  following.insert(kNorth);
  mine(288, 1, 9);
  following.erase(kNorth);
  mine(144, 0, 10);
  EXPECT_EQ(against_tip(), 5);
  mine(144, 0, 10);
  EXPECT_EQ(against_tip(), 0);
}

TEST_F(Tally, UnlistedMinersAreAgainstEveryBlockUnlessAStatedShareIsTheirs) {
  mine(288, 3, 4);
  EXPECT_EQ(mining.count().unlisted, 30);
  EXPECT_EQ(safe(), std::nullopt);
  EXPECT_EQ(safe(30), tip->height);
  mining.set_stated({{"north", 55}});
  run(1s);
  EXPECT_EQ(mining.count().unlisted, 5);
  EXPECT_EQ(safe(), tip->height);
}

TEST_F(Tally, ToHaveBroughtABlockEarnsNoShare) {
  proof = Proof::brought;
  mine(10);
  EXPECT_EQ(mining.count().unlisted, 60);
}

TEST_F(Tally, AStatedShareIsTheLeastThatCountsAgainst) {
  mine(288);
  mining.set_stated({{"idle", 25}, {"north", 10}});
  run(1s);
  EXPECT_EQ(against_tip(), 25);
  following.erase(kNorth);
  mine(1, 0, 10);
  EXPECT_EQ(against_tip(), 85);
}

TEST_F(Tally, AYoungChainsFewBlocksDoNotOutweighTheStatedShares) {
  mining.set_stated({{"south", 99}});
  mine(1, 10, 0);
  following.erase(kNorth);
  mine(1, 0, 0);
  EXPECT_LE(against_tip(), 2);
}

TEST_F(Tally, AnIdleSiteDoesNotSpeakForOneThatMines) {
  north = {"north", "main"};
  following.insert(north);
  mining.set_stated({{"north", 60}, {"south", 40}});
  mine(10);
  EXPECT_EQ(against_tip(), 0);
  following = {kNorth, kSouth};
  mine(1, 0, 10);
  EXPECT_EQ(against_tip(), 60);
}

TEST_F(Tally, BlocksThatNameNoSiteNeedEverySite) {
  proof = Proof::offer;
  following.insert({"north", "spare"});
  mine(10);
  EXPECT_EQ(against_tip(), 0);
  following.erase(kNorth);
  mine(1, 0, 10);
  EXPECT_EQ(against_tip(), 60);
}

// A hijacker can drop one site's signed claims, and pass its offers.
TEST_F(Tally, TheyDoSoEvenIfAnotherSiteHasClaimedOne) {
  following.insert({"north", "main"});
  mine(1, 1, 9);
  proof = Proof::offer;
  mine(10);
  following.erase({"north", "main"});
  mine(1, 0, 10);
  EXPECT_EQ(against_tip(), 55);
  mining.set_stated({{"north", 60}, {"south", 40}});
  run(1s);
  EXPECT_EQ(against_tip(), 60);
}

TEST_F(Tally, AndSoDoesAStatedShare) {
  following.insert({"north", "main"});
  mining.set_stated({{"north", 60}, {"south", 40}});
  mine(1, 1, 9);
  following.erase({"north", "main"});
  mine(1, 0, 10);
  EXPECT_EQ(against_tip(), 60);
}

TEST_F(Tally, AnOldSignBringsBackNoSite) {
  proof = Proof::offer;
  mine(300);
  sign({"north", "closed"}, chain().at(5));
  mine(1);
  EXPECT_EQ(against_tip(), 0);
}

TEST_F(Tally, APoolKeepsItsShareByItsNameOrItsKey) {
  mine(10);
  following.erase(kNorth);
  mine(1, 0, 10);
  const auto against_with = [&](const std::vector<wire::RosterPool>& pools) {
    wire::Roster edition;
    edition.pools = pools;
    mining.set_roster(edition);
    run(1s);
    return against_tip();
  };
  wire::RosterPool changed = roster.pools[0];
  changed.name = "renamed";
  EXPECT_EQ(against_with({roster.pools[1], changed}), 60);
  EXPECT_EQ(against_with({roster.pools[1]}), 0) << "it has closed";
  changed.keys = roster.pools[2].keys;
  EXPECT_EQ(against_with({roster.pools[1], changed}), 55);
}

TEST_F(Tally, ADamagedRecordIsNone) {
  mine(10);
  Bytes record = mining.record();
  record[50] ^= 1;
  restart(record);
  run(1s);
  EXPECT_EQ(mining.count().unlisted, 100);
}

class FreeBlocks : public Tally {
 protected:
  FreeBlocks() : Tally(ledger::ChainParams::regtest()) {}
};

TEST_F(FreeBlocks, ThoseThatNobodyClaimsCountOnceThePoolsMine) {
  mine(10, 0, 0);
  EXPECT_EQ(safe(), 100);
  mine(1, 6, 0);
  EXPECT_EQ(mining.count().unlisted, 40);
}

TEST_F(FreeBlocks, WithNoClaimThePoolsThatFollowAreAlike) {
  mine(10, 0, 0);
  following.erase(kNorth);
  mine(1, 0, 0);
  EXPECT_EQ(against_tip(), 50);
}

TEST(Owners, ABlockIsTheFirstTimelyClaimantsAndJunkPushesOutOnlyItsSenders) {
  Owners owners;
  const Entry block{ledger::sha256({})};
  EXPECT_FALSE(owners.is_news(claim_of(block, kNorth), false));
  owners.take(claim_of(block, kNorth, Proof::brought));
  EXPECT_FALSE(owners.is_news(claim_of(block, kSouth), false));
  EXPECT_TRUE(owners.is_news(claim_of(block, kSouth), true));
  ASSERT_TRUE(owners.is_news(claim_of(block, kNorth), false));
  owners.take(claim_of(block, kNorth, Proof::offer));
  EXPECT_FALSE(owners.is_news(claim_of(block, kSouth), true));

  const auto junk = [](size_t i) { return Entry{ledger::sha256(bytes_of(i))}; };
  for (size_t i = 0; i <= Owners::kMostAwaited; ++i) owners.take(claim_of(junk(i), kSouth));
  EXPECT_NE(owners.find(block.hash), nullptr);
  EXPECT_EQ(owners.find(junk(0).hash), nullptr);
  EXPECT_NE(owners.find(junk(1).hash), nullptr);
}

// North has been cut off for a day and more, and the relay comes back with an empty disk.
class Returning : public Tally {
 protected:
  void lose_disk(int tens_in_the_cut = 400) {
    mine(10);
    following.erase(kNorth);
    mine(tens_in_the_cut, 0, 10);
    mining.set_forks({wire::Fork{3000, 4090}});
    honest = mining;
    restart({});
  }
  // Each peer answers from the honest table, and the first then alters its pages.
  void catch_up(wire::RelayId peers, const std::function<void(Miners&)>& alter) {
    MinersExchange own(mining);
    const auto verify = [&](const Claim& claim) {
      return honest.owners().find(claim.block)->pool == claim.pool;
    };
    for (int second = 0; second < 100; ++second) {
      watch.lacks_claims = false;
      for (wire::RelayId peer = 0; peer < peers; ++peer) {
        while (const auto ask = own.take_question(peer, chain(), now)) {
          Miners page = MinersExchange(honest).answer(*ask, chain());
          if (peer == 0) alter(page);
          own.on_answer(peer, page, chain(), verify);
        }
        watch.lacks_claims |= own.awaits(peer, now);
      }
      run(1s);
      ASSERT_LE(safe().value_or(0), 100);
    }
  }
  static void give_all_to_south(Miners& page) {
    for (Claim& claim : page.claims) claim.pool = wire::mark_of("south");
    page.top = UINT32_MAX;
    page.forks = {wire::Fork{1, UINT32_MAX}};
  }

  Mining honest;
};

TEST_F(Returning, OneHonestPeerIsEnoughBesideALiar) {
  lose_disk();
  catch_up(2, give_all_to_south);
  EXPECT_EQ(mining.count().dark, 60);
  EXPECT_THAT(mining.earlier_forks(), ElementsAre(wire::Fork{3000, 4090}));
}

TEST_F(Returning, ClaimsWithoutASignatureNeedTwo) {
  proof = Proof::offer;
  lose_disk(2);
  catch_up(2, give_all_to_south);
  EXPECT_EQ(mining.count().unlisted, 50);
  restart({});
  catch_up(3, give_all_to_south);
  EXPECT_EQ(mining.count().dark, 60);
}

TEST_F(Returning, TheOnlyPeerOnTheRosterIsNotTwo) {
  proof = Proof::offer;
  lose_disk(2);
  catch_up(1, give_all_to_south);
  EXPECT_EQ(mining.count().unlisted, 50);
}

TEST_F(Returning, ALonePeerNamesNoFork) {
  lose_disk();
  catch_up(1, [](Miners& page) { page.top = 0; });
  EXPECT_THAT(mining.earlier_forks(), IsEmpty());
}

}  // namespace
}  // namespace tessera::overview
