#include "snapshot/history_check.h"

#include <gmock/gmock.h>

namespace tessera::snapshot {
namespace {

class Stranding : public testing::Test {
 protected:
  void observe_after(Duration wait) {
    check.observe(situation, now += wait, [&](wire::RelayId peer, uint64_t used, uint32_t lowest) {
      asked.push_back(peer);
      nonces[peer] = used;
      named[peer] = lowest;
    });
  }
  void answer(wire::RelayId peer, History history) {
    history.nonce = nonces[peer];
    check.receive(peer, history);
  }
  void ask() {
    observe_after(0s);
    observe_after(HistoryCheck::kPeriod);
  }

  HistoryCheck check{7};
  HistoryCheck::Situation situation{.peers_ahead = {1, 2}};
  Instant now;
  std::vector<wire::RelayId> asked;
  std::map<wire::RelayId, uint64_t> nonces;
  std::map<wire::RelayId, uint32_t> named;
};

TEST_F(Stranding, ARelayThatAdvancesAsksNobody) {
  for (uint8_t block = 0; block < 10; ++block) {
    situation.tip.bytes[0] = block;
    observe_after(HistoryCheck::kPeriod);
  }
  EXPECT_THAT(asked, testing::IsEmpty());
}

TEST_F(Stranding, NorDoesOneThatFetchesAnotherBranch) {
  for (; situation.accepted < 10; ++situation.accepted) observe_after(HistoryCheck::kPeriod);
  EXPECT_THAT(asked, testing::IsEmpty());
}

TEST_F(Stranding, ANoCountsOnlyOnceTheBlockBelowThePeersOldestWasNamed) {
  situation.peers_ahead = {1};
  ask();
  for (int copy = 0; copy < 2; ++copy) answer(1, {.lowest_block = 218});
  EXPECT_FALSE(check.stranded());
  observe_after(0s);
  EXPECT_EQ(named[1], 218);
  answer(1, {.lowest_block = 218});
  EXPECT_TRUE(check.stranded());
}

TEST_F(Stranding, ItTakesANoFromEveryPeerThatIsAhead) {
  ask();
  EXPECT_THAT(asked, testing::ElementsAre(1, 2));
  answer(1, {.lowest_block = 500});
  answer(2, {.lowest_block = 400});
  observe_after(0s);
  answer(1, {.lowest_block = 500});
  EXPECT_FALSE(check.stranded());
  answer(2, {.continues = true, .lowest_block = 400});
  EXPECT_FALSE(check.stranded());
  answer(2, {.continues_snapshot = true, .lowest_block = 400});
  ASSERT_TRUE(check.stranded());
  EXPECT_EQ(check.stranded()->lowest_block, 400);

  situation.peers_ahead.push_back(3);
  observe_after(0s);
  EXPECT_FALSE(check.stranded());
}

TEST_F(Stranding, AnswersAboutAnotherTipDoNotCount) {
  ask();
  for (const wire::RelayId peer : {1, 2}) answer(peer, {});
  ASSERT_TRUE(check.stranded());
  ++situation.tip.bytes[0];
  observe_after(0s);
  for (const wire::RelayId peer : {1, 2}) answer(peer, {});
  EXPECT_FALSE(check.stranded());
}

}  // namespace
}  // namespace tessera::snapshot
