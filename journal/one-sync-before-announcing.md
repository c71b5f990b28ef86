# One sync before an announcement

**The problem.** A relay validated a block, synced it with its floor, synced the floor's copy on the second disk, and only then announced. With syncs of 20 ms the
way from pool to pool took 99 ms in place of 60.

| Option | Syncs after validation | Why not |
|---|---|---|
| Write the copy after announcing | 1 | A crash in between, and a data directory rolled back by one block, lets the relay announce less than before. That is a wrong answer. |
| Write the copy beside the block | 1 | A crash can leave a copy that demands a block which no disk has. If that hits all relays, they are silent until the next block. |
| The same, with the new work marked as "maybe" | 1 | At the restart, "crashed before the commit" and "rolled back by one block" look the same, and demand opposite answers. |
| **Write the block itself to the second disk, beside validation** | 1 | Chosen. |

The first three were reasoned through and not built. With the block at hand the restart need not guess: it judges the block again, and then has the work or knows
that it never announced it. The copy is still written, after the announcement, so its format and meaning are unchanged. If the block's write is slow or fails,
the copy covers the announcement as before. The rules are in `slowpath/mesh/candidate.h`.

**What it costs.** Each tip is written twice, which is 4.3 GB a day on the second disk at 1.5 MB in 30 s. A relay that crashes during a validation by an external node
is silent until that node answers.

**What failed.** `bad_sector_in_read_only_floor_dir` found that a second small file doubled the minute for which a start waits on a bad sector. The small files are now
read side by side.

**Left.** Unless there is an [external validator](pool-to-pool.md), the log's own sync still follows validation. The candidate already makes the block durable, so the announcement could go before it, if the inventory could hold a
block that is valid and not yet stored.

**Test.** `crash_between_floor_writes`, with a valid block and an invalid one.
