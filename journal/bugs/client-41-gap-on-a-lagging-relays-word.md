# client-41: blocks are given up on a lagging relay's word, while a neighbour serves them

**Found by** a model tester.

**How it showed.** A client far behind reached only a serving neighbour and a relay whose disk was full, or that prunes. After 11 s it told gaps for half of 600
blocks, and said `fresh`. A bridge told its node `notfound`. When the relay caught up, the blocks still did not come.

**Cause.** Any relay's denial began a verdict, and the hijacked relays' silence ended it. Neighbours had no say, for headers below the root either.
Gaps were sought again only every 20 blocks.

**Fix.** A verdict needs a denial by a relay whose tip has passed the block, and waits while neighbours deliver. It is withdrawn when a holder turns up.
A relay does not at once deny a block that it has only damaged. See [giving up](../giving-up.md).

**Cost.** While a relay is dead, a client with neighbours needs 10 s for each 512 blocks of a true gap.

**Tests.** `Cases.stuck_relay_gap_despite_neighbour` and `Cases.stuck_relay_notfound_despite_neighbour`, both also with `--prunes`; `GivingUp.*`;
`Anchors.HistoryComesFromANeighbour*`; `Undelivered.ARelayDeniesADamagedBlock*`. All failed before, but for four of `GivingUp.*` that guard the new rules.
