# store-19: a restart just after a pruning left the pruned logs on the disk

Rank 2. **Found by** a model tester.

**How it showed.** A relay that kept 150 blocks used 421 MB, filled its disk, and took no more blocks.

**Cause.** The logs are removed with the block after a pruning. That they were still to be removed was known only in memory.

**Fix.** A relay that prunes looks for such logs after each start.

**Wrong guess.** At first it did so unless the start had found damage, since the logs may then hold blocks that wait for a lost one. A model tester
restarted a relay while it fetched such blocks: the damage was no longer reported, and the last sound copy of a saved block was deleted. A pruning
during such a fetch had always done the same. Now no
log is removed, at a start or at any pruning, while it has a waiting block that is late enough to build on the base.

**Tests.** `Retention.RemovesTheLogsThatAStopHasLeft` and `KeepsTheLogsOfBlocksThatWaitForLostOnes`. Each fails without its fix.
