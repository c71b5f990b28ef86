# client-110: a `gap` took a minute for each 512 blocks

**Found by** a model that read the limits.

**How it showed.** While a relay that runs was out of reach, a returning client waited 60 s for its neighbours, window after window.

**Cause.** Only one window was asked about at a time, and each block had a wait of its own.

**Fix.** One block in each further window is asked about meanwhile. Holders prune from below, so its wait counts for all below it. In virtual time a gap of about 2,600 blocks is told in 183 s.

**Tests.** `Gaps.ALongOneDoesNotTakeAMinuteForEachWindow`.
