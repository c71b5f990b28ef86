# store-29: a run that did not fit the disk was written again for each of its blocks

**Found by** a model tester.

**How it showed.** A relay started 100 blocks of 950 kB behind, with room for 50. It wrote 1,212 MB and used 9.2 s of CPU to store those 50.
Commit 6f7cb8e wrote 51 MB and used 1.4 s.

**Cause.** When the store refuses a run, its first block is stored alone, and the rest form the next run. That one does not fit either. The fix of
[store-27](store-27-a-sync-for-each-missed-block.md) raised a run from 1 MB to 53 MB, and the waste grows with the square of that.

**Fix.** The longest run halves when the store refuses one, and doubles with each success. The same start now writes 72 MB and uses 1.3 s.

**Options not built.** Ending a run at the free space shown would miss quotas and thin volumes. Storing all of a refused run singly would cost
up to 2,048 syncs once there is room again.

**Test.** `Restart.ARunThatDoesNotFitIsNotWrittenAgainForEachBlock`, which counted 81 syncs for 40 blocks.
