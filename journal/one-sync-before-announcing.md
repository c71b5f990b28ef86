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
the copy covers the announcement as before. The rules are in `slowpath/mesh/candidate.h`. With an external validator, a block of over 2 MB has since [gone without one](filled-templates.md).

**What it costs.** Each tip is written twice, which is 4.3 GB a day on the second disk at 1.5 MB in 30 s. A relay that crashes during a validation by an external node
is silent until that node answers.

**What failed.** `bad_sector_in_read_only_floor_dir` found that a second small file doubled the minute for which a start waits on a bad sector. The small files are now
read side by side.

**Built and taken out: no sync at all.** Commit 36a936df held a block on the strength of its candidate once an external validator had passed it, and synced the log
afterwards. That hides the last sync. But receipts then rested on the candidate, and a model tester read two ways to lose a receipted block from that disk: a restart offers the
candidate again only while it has more work than the tip, so a rival and a second crash drop it; and `floor_dir` was never required to be a real disk. Neither was reproduced.
Another try must let only the announcement go early, and must mind that a pool with a hidden address takes an announcement for a receipt.
[The verdict now has a message of its own](pool-to-pool-overlap.md#the-verdict-goes-early-and-nothing-else).

**Test.** `crash_between_floor_writes`, with a valid block and an invalid one.
