# Pool to pool: less work, and a core for each thread

**The problem.** After [the steps had been overlapped](pool-to-pool-overlap.md), a block took 30 ms from one pool to the other's template, where the target is 20.
With slow syncs it took 50 and not 42. Nor had any run shown that [fronts](fronts.md) leave a relay on one machine as fast as before.

**The result.** Both targets are still missed. From pool to pool a relay is faster than before the fronts, and with 14,000 nodes that is not shown.
Times are in ms, and of real time unless they say otherwise.

## Before the fronts, and now

The two versions ran by turns. Each figure from pool to pool is the median of seven blocks of 1.5 MB, of which 98% went ahead.
They also differ by the overlapping and by much else, so this does not give the fronts' own cost.

| On the idle machine | 55513e8b | 1dda5658 | Target |
|---|---|---|---|
| Pool to pool | 46.8, 48.8, 53.9 (worst 66) | 28.0, 38.0, 35.8 (worst 41) | 20 |
| With syncs of 20 ms | 60.3, 72.8, 70.7 (worst 85) | 50.7, 55.2, 52.4 (worst 63) | 42 |
| `world-typical` at full size, one run of five blocks: pool delay over light | 34 | **46** | 15 |
| Its median client; its worst block | 189; 521 | **239; 660** | |
| Its relays' processor time, s | 86 | **97** | |

What is worse is in bold. For the largest pools there, validation fell from 18.6 to 16.2, but the notice rose from 27.9 to 36.2 and the data from 3.2 to 7.9. The cause was not traced.

The first two rows are no better than the 29 to 32 and 50 to 51 that 1e7f5795 had on such a machine. Those runs were not by turns with these. So the gains below are shown only on a busy machine.

| On the busy machine | 55513e8b | c36ac50e |
|---|---|---|
| Pool to pool | 53.5, 59.1, 43.6 | 37.5, 53.2, 26.9 |
| With syncs of 20 ms | 80.8, 99.7, 62.8 | 54.6, 62.6, 49.7 |
| Also a validator and a node of 300 ms, with instant templates (target 330) | Not run | 325 |
| `bench/modes/typical.toml`, five blocks: pool delay | 93, 87, 499 | 85, 93, 697 |
| Its worst block | 346, 348, 2,248 | 313, 603, 3,409 |
| `bench/modes/herd.toml`, three blocks: the worst | 975, 2,809, 2,585 | 914, 2,034, 1,695 |

Other work grew during the last three rows, from a load of about 10 to 80 on 32 cores.

## What each change gains

These are steps of traced runs on the busy machine at real-time priority. Together they took the whole way there from 22.6 to 19.7, for the fifth fastest of 15 blocks.

| Change | The step | Before | After |
|---|---|---|---|
| The feed carries each block's description and index | A front makes the block ready | 3.4, and 3 more on helpers | 0.7 |
| A front finds the transactions on its pages during validation | That search, before the first push | 0.4 | 0 |
| Sixteen SHA-256 at once, timed alone | A block's digests; a tree | 0.55; 0.36 | 0.30; 0.22 |
| The same without AVX-512 | | 0.55; 0.36 | 0.55; 0.29 |
| A request is read in pieces of up to 256 KB | To a checked block | 3.8 to 4.2 | 3.1, with the faster hashes |
| The signature cache is searched beside the spending rules | That search, in series | 0.3 | 0 |
| A node whose template names the relays' tip is not asked for its tip | From the node's last byte to the template | 2.4 | 1.8 |

The index costs the feed a fifth more bytes. Without AVX-512, unseen transactions take a tenth longer to hash.

## Threads that ran in turn

A traced build took 37 on the idle machine, and 25 there at real-time priority. In the median block, three threads of the first bridge and four of a relay all ran on one core.
The likely cause is that the host reports idle cores as preempted, so that Linux finds none to wake a thread on. That was not confirmed.

[`Apart`](../src/core/base/apart.h) takes the waker's core out of its helpers' affinity. By turns on the busy machine, the way took 35.1, 49.9 and 46.8 without it, and 27.5, 45.4 and 40.5 with it.
It was not timed by itself on the idle machine. It cannot part two processes, which still wake each other onto one core over loopback.

Pinning each thread would hurt wherever that core is busy, and real-time priority would let a flood starve the machine. Neither was built.

## What failed

| Tried | Result |
|---|---|
| Huge pages for the heap, by glibc's setting | 23.9 beside 23.2 |
| [A parser that keeps no fields, and an inlined table hash](pool-to-pool-cores-parser.patch) | A tenth at most. With warm caches the coins' list and the rules take 0.6 to 1.0, and in a relay 2.2, so much of their time is cold memory. |
| [Writing the body while its coins are looked up](pool-to-pool-cores-early-write.patch) | The sync took 1.5 and 2.2, beside 1.4 and 1.8. |
| [The second tree on a helper](pool-to-pool-cores-second-tree.patch) | 19.0 and 19.4, beside 19.5 and 19.2 |

## What is left

On the idle machine at real-time priority, which is the best that any placing of threads can give:

| Request | Offer and upload | Relay's rebuild | Coins and rules | Sync | Announcement and push | Client's rebuild | The node and the pool, in Python |
|---|---|---|---|---|---|---|---|
| 4.5 | 2.6 | 2.4 | 3.6 | 2.2 | 1.5 | 1.9 | 4.2 |

Two designs would hide the sync, and neither was built. Neither would bring the first row to 20 there.

- **Sync the body during validation, and judge it again after a crash.** That gains 4 at most. A block would count as held before its commit is durable, so P3 would rest on a new way of recovery.
- **Push to pools at the verdict.** That would meet the second row, if the bridge gave its node a block that no relay holds yet. It needs a second kind of download in the client.
  Instant templates already spare a pool that wait.

In virtual time and with 50 nodes, the pools of `world-typical` are 20 over light. The relay takes 11 of those.
