# neighbour-343: a carrier judged by height whether a block is new

**Found by** a model tester, by reading.

**How it showed.** In unit tests. A block that would overtake a longer, easier branch got no room, and so only the rations. A cheap block on a long branch that was far behind in work got room, which no ration bounds.

**Cause.** The parent had to be within 100 heights of the tip.

**Fix.** It must be within 100 times the new block's own work.

**Tests.** `UnevenBranches.*`.
