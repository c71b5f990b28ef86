# relay-160: peers that mostly lied kept a relay behind for good

**Found by** a model reviewer, among the manual's limits.

**How it showed.** Most peers showed one header with real work, a far date and no known parent, and claimed any work for
it. The relay kept no client `fresh`, however far its own chain grew.

**Cause.** A tip that no headers link used up credit only if one peer alone showed it.

**Fix.** Such a tip counts for six new blocks at most, however many show it. Liars must so go on mining. A relay cannot
tell them from honest peers whose headers do not get through, so they then count as silent (relay-324).

**Test.** `Lagging.ByOneUnlinkedTipOnlyForSixBlocks*`.

**A fault of the first fix,** found by another model tester: one true tip with a late date kept its peer's next tips
from counting. Tips are now told apart by their hashes (`Cases.early_dated_tip_blinds_lag`).
