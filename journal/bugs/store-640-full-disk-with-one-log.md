# store-640: a full disk that holds only one log was not pruned

- **Found by:** a model tester.
- **How it showed:** With 400 blocks, a pruning relay whose disk filled at 162 MB stayed stuck. At 360 MB it recovered.
- **Causes:** Pruning frees whole logs, and each had 256 MiB. It also frees only logs that the coin database has passed. That moves once for each batch, which can be 128 MB of blocks, and cannot move on a full disk.
- **Fix:** A log of over 4 MiB ends at a quarter of the size of those before it, so 256 MiB holds from 1 GiB on. The database moves when it trails by a whole log. A large store is as before.
- **Wrong guess:** That small logs were enough. They mended the case at 162 MB, and the unit test at 12 MB showed the second cause.
- **What it broke at first:** A model tester upgraded two relays whose disks were full. Their long logs were now due to end, the index did not fit, and so neither did the floor: both fell silent. The floor is now written also where a new log or an index finds no room (`FullDisk.TakesAStateThatFitsThoughTheLogIsDueToEnd`).
- **Not chosen:** A limit by the disk's free room, which another program can take at once. Punching holes into a log: see store-11.
- **Left:** A log that 0.5.0 wrote stays whole. And if another program takes the very last byte, the spare logs' indexes must make room for the new base, which one small log may not.
- **Tests:** `Cases.retention_frees_nothing --small --brim`, which failed before, and `Retention.FreesADiskThatIsSmallerThanALongLog`, which fails if the database may trail.
