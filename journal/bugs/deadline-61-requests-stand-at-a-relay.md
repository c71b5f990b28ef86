# deadline-61: requests stood at a relay beside a neighbour that had the block

**Found by** a model tester, in `whole-network` at a twentieth.

**How it showed.** Clients had a head after 1.2 s and the block after 3.2. The p99 of a lone block was 3.7 s, and is now 1.8.

**Cause.** Leaves asked the relays for what a large head leaves, and so held up the servers. A relay promised 0.3 s, and then gave its port to the next block's pushes.
A neighbour's handicap, which counts twice in a move, kept the request there.

**Fix.** In a herd neighbours have no handicap, and a relay has one once a neighbour holds the block. A leaf waits for such a holder.

**Tests.** `Herd.ALeafTakesWhatALargeHeadLeavesFromItsNeighbours` and `Herd.ALeafWaitsForTheLanesOfABlockThatTheNextHasPassed`.
