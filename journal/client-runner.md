# The client's disk: durable before it is printed, and off the receiving thread

## Problem

`follow` promises that a block's file is whole before its line, and that a restart never prints less
work. Both need a flush before the line. A flush on the receiving thread would stall requests, and the
client would take the stall for a slow link.

## Decisions

**A second thread, with back-pressure at 256 MB.** Dropping events would break the promise, and an
unbounded queue would hold a day's history (4.3 GB) in memory on a slow disk. Hooks have threads of their
own, and do drop their oldest runs: a user's command must not stop the client.

**The disk and the listener have a thread each.** With one for both and flushes of 2 s, `stale` came 11 s
after the relays fell silent; now it came after 2.9 s. Letting every status overtake would print `fresh`
ahead of the tip that makes it true, so only bad news does, and a tip that is stuck for 3.5 s is bad news.
The lines of `follow` wait in a third queue, so that files and hooks go on when nobody reads them. A kill
would lose that queue, so the state counts blocks as delivered only when it is empty.

**The tip lives in the header log, not with the tickets.** Headers in a log and the tip in a file that
is replaced would cost three flushes before each line (log, file, directory). A tip record in the log
costs one. LMDB would cost two, and has no checksums. These are counts, not measurements. Proof of work
cannot stand in for a checksum: on regtest, half of all damaged headers still have it. Each record also
says how many were flushed before it, which tells a torn end from damage, so that the first is cut off
and the second is an error.

**Waiting blocks are written together.** The first version wrote each batch as it came, one file after
another. A late follower's tip then waited behind two flushes for every old block. Measured from start
to the tip's line, with 2,881 blocks (100 of 1.5 MB, the rest tiny), two relays on loopback, runs
alternating, on a 32-core machine with a load average near 50:

| Writer | Three runs |
|---|---|
| One file at a time (the commit before "Write waiting block files together") | 5.9, 4.1, 5.2 s |
| All waiting batches as one, 16 files at a time | 1.7, 2.5, 3.4 s |

Without `--blocks` and `--state`, the same tip took 0.11 s (one run).

**`submit` starts a block when a relay has the one before,** not when that one is saved. On the same
machine, 3,000 tiny blocks were saved in 3.0 and 3.1 s, and 100 of 1.5 MB in 5.4 and 5.8 s. With three
relays and a load average near 90, the same took 5.2 and 19 s.
