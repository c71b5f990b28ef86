#include "runner/stray_headers.h"

#include "runner/chains.h"
#include "runner/header_log.h"
#include "transfer/header_chains.h"
#include "transfer/tracking/stretch.h"

namespace tessera::runner {
namespace {

using enum Whereabouts::Answer;
using ledger::Entry;
using ledger::HeaderTree;

// A client stops on a block that loses, and comes back to a checkpoint.
class Strays : public testing::Test {
 protected:
  Strays() {
    const Entry* shared = transfer::grow(best, best.root(), 20);
    old = transfer::graft(HeaderTree(kRegtest), best);
    loser = transfer::grow(old, old.find(shared->hash), 2, 1);
    fork = shared->hash;
    window = transfer::cut_below(best, *transfer::grow(best, shared, 800), 700);
    strays.on_tree_replaced(old, window);
  }

  HeaderTree best{kRegtest};
  HeaderTree old{kRegtest};
  HeaderTree window{kRegtest};
  const Entry* loser = nullptr;
  ledger::Hash fork;
  StrayHeaders strays;
};

TEST_F(Strays, ALostBranchMeetsTheChainOnceOlderHeadersHaveCome) {
  EXPECT_EQ(strays.locate(loser->hash, window, false).answer, reading);
  EXPECT_EQ(strays.locate(loser->hash, window, true).answer, nobody_knows);
  strays.on_tree_replaced(window, best);
  const Whereabouts found = strays.locate(loser->hash, best, true);
  EXPECT_EQ(found.answer, here);
  EXPECT_EQ(found.base, best.find(fork));
  EXPECT_THAT(found.above, testing::ElementsAre(loser->header, loser->parent->header));
  EXPECT_EQ(strays.all().size(), 2);
}

TEST_F(Strays, TheyOutlastRestartsAndLaterFiles) {
  const Scratch scratch;
  for (int run = 0; run < 3; ++run) {
    HeaderLog log(scratch / "headers", kRegtest, ledger::Anchor::genesis(kRegtest));
    if (run > 0) {
      EXPECT_EQ(StrayHeaders(log.content().strays).locate(loser->hash, best, true).answer, here);
    }
    log.replace({window, *window.best()});
    if (run == 0) log.set_strays(strays.all());
    log.flush();
  }
}

TEST_F(Strays, AFileKeepsOldSideBranchesWhileTheyAreFew) {
  const Entry* side = transfer::grow(best, best.find(fork), 1, 2);
  const HeaderLog::Excerpt excerpt(best, *transfer::grow(best, best.best(), 2000));
  EXPECT_THAT(excerpt.entries, testing::Contains(side));
}

}  // namespace
}  // namespace tessera::runner
