// A scan of a holder's headers, beside the reads that its holdings need.
#include "transfer/following.h"

namespace tessera::transfer {
namespace {

using Scanning = Following;

TEST_F(Scanning, PausesForANewTipAndThenGoesOnToItsEnd) {
  const ledger::Entry* fork = grow(truth, truth.root(), 40'000);
  const ledger::Entry* known = grow(truth, fork, 500);
  const ledger::Entry* loser = grow(truth, fork, 1, 1);
  tracker.add_branch(*known);
  lowest_wanted = known->height + 1;
  add(0, truth, 100ms);
  tracker.scan(0, 0);
  run(150ms);
  const ledger::Entry* tip = grow(truth, known, 2);
  announce(0, tip);
  run(150ms);
  EXPECT_NE(tree.find(tip->hash), nullptr);
  run(60s);
  EXPECT_FALSE(tracker.scanning(0));
  EXPECT_NE(tree.find(loser->hash), nullptr);
}

}  // namespace
}  // namespace tessera::transfer
