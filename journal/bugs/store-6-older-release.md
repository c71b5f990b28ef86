# store-6: release 0.2.0 ran on a newer log and hid its blocks

**Found by** a model tester.

**How it showed.** After a try with 0.2.0, none of 600 saved blocks was left.

**Cause.** `run_commit` was a new kind of record under format version 1. Release 0.2.0 skipped it and
wrote an index without those blocks, which was then believed.

**Fix.** Frames have version 2, and the first write starts a new log, so every earlier release refuses
the directory. An index of version 1 is checked against its log's frames at both ends, and wherever a
block does not build on the one before. If something is left out, the log is scanned. The scrub
converts the other indexes. A snapshot's own version and digest stay as they were.

**Cost.** Format: going back to an earlier release needs an empty `data_dir`. Until the first scrub has
passed, an opening reads a few more frames for each log.

**Tests.** `LogDamage.AnOldIndexThatLeavesBlocksOutIsNotBelieved`, `…BlocksThatAnOldIndexHides…`,
`…NothingIsAddedToALogOfTheOldVersion`, `Migration.*`.
