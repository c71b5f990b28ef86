# store-20: one flipped bit dropped a whole coin table from snapshots and images

Rank 1. **Found by** a model tester. Commit 9eb7dc3 has it too.

**How it showed.** A bit flipped in the first block of a coin table. `snapshot` then succeeded with a third of the coins missing, and the scrub
found nothing. The next base was written from the same scan, the database was rebuilt from that, and the relay rejected a valid block. One failed
read of that block did the same. A table that was cut short aborted the slow path.

**Cause.** A scan in RocksDB 7.8 stops between the tables of a level, to look for deleted ranges. If it cannot read the next table's first block from
there, it drops the rest of that level and reports no error. The abort was an assertion on the alignment of what it reads ahead.

**Fix.** The database deletes no ranges, so scans are told to ignore them, and then make no such stop. Files ask for no alignment.

**Wrong guess.** That merging would drop such a table for good. The tests damage each table before a merge too, and the merge failed aloud also without the fix.

**Tests.** `CoinTables.*` flip a byte all through each table, fail each call of the disk in turn, and cut each table. All three fail without the fix.
