# store-157: one bit in `base` dropped every block

**Found by** a model tester.

**How it showed.** A pruning relay started at height 0, although its blocks, its coin database and another image were
sound.

**Cause.** Only the first frame of that file led to the name of the base's block.

**Fix.** The name is also sought at the file's end, in the newest headers of pruned blocks, and in the other images
(`store/lost_base.h`). The file is written again after the damage is on record.

**Tests.** `Retention.ALostBase*`, `Retention.WithoutItsBase*`. One of them had required the loss, and now removes the
other copies of the coins too.
