#include "snapshot/history_check.h"

#include <gmock/gmock.h>

namespace tessera::snapshot {
namespace {

class Stranding : public testing::Test {
 protected:
  void observe_after(Duration wait) {
    check.observe(situation, now += wait, [&](wire::RelayId peer, uint64_t used) {
      asked.push_back(peer);
      nonce = used;
    });
  }
  void ask() {
    observe_after(0s);
    observe_after(HistoryCheck::kPeriod);
  }

  HistoryCheck check{7};
  HistoryCheck::Situation situation{.peers_ahead = {1, 2}};
  Instant now;
  std::vector<wire::RelayId> asked;
  uint64_t nonce = 0;
};

TEST_F(Stranding, ARelayThatAdvancesAsksNobody) {
  for (uint8_t block = 0; block < 10; ++block) {
    situation.tip.bytes[0] = block;
    observe_after(HistoryCheck::kPeriod);
  }
  EXPECT_THAT(asked, testing::IsEmpty());
}

TEST_F(Stranding, ItTakesANoFromEveryPeerThatIsAhead) {
  ask();
  EXPECT_THAT(asked, testing::ElementsAre(1, 2));
  check.receive(1, {.nonce = nonce, .lowest_block = 500});
  EXPECT_FALSE(check.stranded());
  check.receive(2, {.nonce = nonce, .continues = true});
  EXPECT_FALSE(check.stranded());
  check.receive(2, {.nonce = nonce, .continues_snapshot = true, .lowest_block = 400});
  ASSERT_TRUE(check.stranded());
  EXPECT_EQ(check.stranded()->lowest_block, 400);
  EXPECT_TRUE(check.stranded()->snapshot_helps);

  situation.peers_ahead.push_back(3);
  observe_after(0s);
  EXPECT_FALSE(check.stranded());
}

TEST_F(Stranding, AnswersAboutAnotherTipOrSnapshotDoNotCount) {
  for (ledger::Hash* changed : {&situation.tip, &situation.snapshot}) {
    ask();
    for (const wire::RelayId peer : {1, 2}) check.receive(peer, {.nonce = nonce});
    ASSERT_TRUE(check.stranded());
    ++changed->bytes[0];
    observe_after(0s);
    for (const wire::RelayId peer : {1, 2}) check.receive(peer, {.nonce = nonce});
    EXPECT_FALSE(check.stranded());
  }
}

}  // namespace
}  // namespace tessera::snapshot
