# deadline-18: a relay replayed from a slow peer one block at a time

**Found by** `tessera-sim --impostors --seed 330000473`. Fixed.

**What showed.** A relay with an emptied disk got about 65 of its 1,200 blocks a second. After 6 s its only peer lost its disk too, and 770 blocks were gone.

**Cause.** Small blocks are asked for whole, many at once, and after two timeouts one by one. The peer gave each single request a job of its own
on the thread that also reads the batches. Those then waited behind hundreds of jobs and timed out, so their blocks were asked for singly too.

**Fix.** Single requests for small blocks have one job under way, and the next takes up to 32 that have gathered.
**Cost:** such a request may wait for the reads of 31 others in its job.

**Test.** `SlowPeer.RefillsAnEmptyDiskInTime*`, which failed before. The seed now keeps every promise.
