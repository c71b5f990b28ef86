# store-167: a disk that filled just as a log ended could not be pruned

**Found by** a model tester, in the code.

**How it showed.** In a unit test, the store refused blocks for good, although it had logs to spare.

**Cause.** Before logs are removed, a record says so. Writing that first began a new log and wrote the last one's index,
for which there was no room.

**Fix.** The record goes into the newest log, however long that is.

**Test.** `Retention.NeedsNoFreeByteWhereverTheNewestLogEnds`.
