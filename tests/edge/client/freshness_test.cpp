#include "client/freshness.h"

#include <gtest/gtest.h>

#include "client/timers.h"
#include "wire/nonce_tree.h"

namespace tessera::client {
namespace {

// The relay was behind for 3 s, so its new tip's age says too little.
TEST(Freshness, FurtherEditionsOfALackingTipProveNoMoreOfTheOneBefore) {
  const ledger::HeaderTree tree(ledger::ChainParams::tessera());
  const ledger::Entry& held = *tree.root();
  const Instant proven{1h};
  const Instant now = proven + 3s;
  Freshness freshness(tree, 1, proven);
  freshness.on_attested(0, {.mark = 1, .tip = held.header, .work = held.work}, proven, proven);
  ASSERT_EQ(freshness.update(held.work, proven), proven + wire::kWordLife);

  wire::Announcement news{.heard = 1, .roster_size = 1};
  ledger::Header& tip = news.holdings.tip.header;
  tip = held.header;
  tip.parent = held.hash;
  news.holdings.work = held.work + ledger::work_of(tip.bits);
  freshness.on_attested(0, {.mark = 1, .tip = tip, .work = news.holdings.work}, now, now);
  for (int edition = 0; edition < 3; ++edition) {
    freshness.on_dated(0, news, now);
    EXPECT_EQ(freshness.update(held.work, now), proven + wire::kWordLife + kPollPeriod);
  }
}

// The first answer after the silence confirms only the last one before it.
TEST(Freshness, ReturnsOnceAfterASilenceOfAnyLength) {
  const ledger::HeaderTree tree(ledger::ChainParams::tessera());
  const ledger::Work& work = tree.root()->work;
  const Instant start{1h};
  for (Duration silence = kProofLife + 100ms; silence < 6s; silence += 100ms) {
    Freshness freshness(tree, 1, start);
    Proof proof(start);
    std::vector<std::optional<Status>> seen;
    for (Duration age{}; age < 10s; age += 50ms) {
      if (age == 0s || (age >= silence && (age - silence) % kPollPeriod == 0s)) {
        proof.on_answer(start + age, start + age, work);
        freshness.on_polled(0, proof, true, start + age + kPollPeriod);
      }
      freshness.update(work, start + age);
      if (seen.empty() || seen.back() != freshness.status()) seen.push_back(freshness.status());
    }
    EXPECT_EQ(seen, (decltype(seen){Status::fresh, Status::stale, Status::fresh})) << silence / 1ms;
  }
}

// Its server may ask no other relay, so the client would stay stale for good.
TEST(Freshness, AnAttestationOfAHeldTipCountsThoughItsRelayClaimedMoreWorkForIt) {
  const ledger::HeaderTree tree(ledger::ChainParams::tessera());
  const ledger::Entry& held = *tree.root();
  const Instant now{1h};
  Freshness freshness(tree, 1, now);
  freshness.on_announced(0, held.header, held.work + held.work, now);
  freshness.update(held.work, now);
  freshness.on_attested(0, {.mark = 1, .tip = held.header, .work = held.work}, now, now);
  EXPECT_EQ(freshness.update(held.work, now), now + wire::kWordLife);
  EXPECT_EQ(freshness.status(), Status::fresh);
}

TEST(Freshness, AProofOutlastsItsRelaysKeyByNoMoreThanItsLifeAndAClaimNotAtAll) {
  const ledger::HeaderTree tree(ledger::ChainParams::tessera());
  const ledger::Entry& held = *tree.root();
  const Instant asked{1h};
  Freshness freshness(tree, 1, asked);
  freshness.on_attested(0, {.mark = 1, .tip = held.header, .work = held.work}, asked, asked);
  freshness.update(held.work, asked);
  freshness.on_announced(0, {}, held.work + held.work, asked);
  ASSERT_TRUE(freshness.doubts_a_tip(held.work));

  freshness.drop_claims(0);
  EXPECT_FALSE(freshness.doubts_a_tip(held.work));
  EXPECT_EQ(freshness.update(held.work, asked + 1s), asked + wire::kWordLife);
  EXPECT_EQ(freshness.status(), Status::fresh);
  freshness.update(held.work, asked + wire::kWordLife);
  EXPECT_EQ(freshness.status(), Status::stale);
}

}  // namespace
}  // namespace tessera::client
