# store-27: a start waited for a sync for each block that it had missed

**Found by** a model tester.

**How it showed.** With syncs of 0.2 s and eight blocks missed, a relay advertised after 4.1 s.

**Cause.** The newest 112 blocks are stored one by one, so that none waits for another. And a directory's first sync was three in a row: the file, the
folder and its parent.

**Fix.** A silent relay stores all blocks that have come as one run, of up to 2,048 blocks or 53 MB. The three syncs run at the same time.

**An option that lost.** Opening could do without its sync if no group lies beyond the log's mark. But a killed process may have cut a block off without
syncing that, and a power cut could then bring its bytes back behind newer ones.

**Test.** `Restart.ItTakesAFewSyncsHoweverManyBlocksWereMissed`, which allows 6 syncs for 30 blocks. One by one they took 33.

**Limit.** With an external validator each block still has its own sync.
