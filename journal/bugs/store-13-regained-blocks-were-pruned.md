# store-13: a relay held blocks again whose logs it had deleted

**Found by** a model tester, trying to break the fix of store-5, which had brought it. Rank 1. No release had it.

**How it showed.** A relay with `retain_blocks` lost its `base`, and started again from the genesis. It ended up ready at
the tip, and gave receipts, with about 2,000 blocks that were in none of its files. A restart lost them.

**Cause.** Blocks whose ancestor is lost wait, and are held again when it returns. While the relay caught up it pruned, and
only held blocks kept a segment of the log from being deleted.

**Fix.** Blocks that wait in a segment are forgotten before it is released. They are fetched again like any other.

**Rejected.** Keeping their segments: some blocks wait for ever, and the disk would fill.

**Test.** `Cases.regained_blocks_were_pruned`.
