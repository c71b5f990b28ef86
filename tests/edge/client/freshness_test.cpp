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

}  // namespace
}  // namespace tessera::client
