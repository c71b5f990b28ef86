# store-22: a start from a snapshot left the stored blocks above it unheld

**Found by** a model tester, by reading.

**How it showed.** A store that had lost its oldest log, and then took a snapshot, did not hold the later blocks on its own disk.

**Cause.** Blocks that wait for a parent were looked at when a block was accepted, and not when the base changed.

**Fix.** They are now.

**Cost.** None.

**Tests.** `Snapshot.BringsBackTheStoredBlocksAboveIt`, which failed before.
