# store-19: a restart just after a pruning left the pruned logs on the disk

Rank 2. **Found by** a model tester.

**How it showed.** A relay that kept 150 blocks used 421 MB, filled its disk, and took no more blocks.

**Cause.** The logs are removed with the block after a pruning. That they were still to be removed was known only in memory.

**Fix.** A relay that prunes looks for such logs after each start, unless it has found damage: they may then hold blocks that wait for a lost one.

**Test.** `Retention.RemovesTheLogsThatAStopHasLeft`, which fails without the fix.
