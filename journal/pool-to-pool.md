# From one pool's block to another's new work

**The problem.** Two bridges and two relays on loopback took 45 to 60 ms over a block of 1.5 MB, of which 98% had gone ahead. The floor is about 8.
All figures are of real time, in ms. [The second round](pool-to-pool-overlap.md) answers the questions that this one leaves open.

Three turns on an idle 32-core virtual machine, with the script that became `bench/pools/run pool_to_pool`. Each figure is the median of five blocks. All three targets are missed.

| To the other pool's template | a484ba9f | 736e757a | Target |
|---|---|---|---|
| 98% sent ahead | 59, 73, 66 | 52, 51, 54 | 20 |
| With syncs of 20 ms | 95, 109, 103 | 66, 73, 70 | 42 |
| Also a validator and a node of 300 ms; now with instant templates | 717, 735, 727 | 333, 349, 338 | 330 |

A busy machine, at real-time priority, was quicker. Why is not known: waking idle cores may be slow, or that disk's syncs. The steps below were timed on this one.

| To the other pool's template | 6f7cb8e | 736e757a | Target |
|---|---|---|---|
| 98% sent ahead | 45, 46, 41 | 27, 30, 50 | 20 |
| With syncs of 20 ms | 84, 80, 83 | 53, 48, 90 | 42 |
| Also a validator and a node of 300 ms; now with instant templates | 705, 700, 700 | 329, 323, 337 | 330 |

**The new programs had single blocks that were 60 to 100 ms late in four of these nine runs, and the old ones in none.** The idle machine had none. The cause was not found. Such blocks were
seen before the spare memory came, and a small test of `spread` alone had one of 296 ms, so a helper thread that loses its core is a suspect.

`bench/pools/run compact_blocks --blocks 2`, once, on that machine:

| bcoin to bcoin | Median | Worst |
|---|---|---|
| Directly, by compact blocks | 2,964 | 3,013 |
| Through Tessera | 1,560 | 1,660 |
| With instant templates | 46 | 50 |

bcoin validates a block before it passes it on, so the direct way has two validations in series. Bitcoin Core does not, and was not run.

## The steps

From builds with time stamps. [One sync](one-sync-before-announcing.md) and hashing on several threads came meanwhile.

| Change | Its step before | After |
|---|---|---|
| Hexadecimal by vectors, written once into the request, which is not copied | 9 to a node, 16 to 22 to a validator (on a slower machine) | 0.5, 0.9 |
| `hashblock` before the rebuild | 4 to 5 (likewise) | 0.1 |
| `rawblock` without a copy | 0.9 | 0 |
| Spare memory for the next block | 0.9 at each relay | Under 0.1. It was not timed in the bridges. |
| With a validator, the log's sync follows the announcement | 349 for the third row | 329 |

The last needs the block to be durable on the floor's disk by the time of the verdict. It is not used with the relay's own validation, which ends before a slow sync
does. A tentative record in the log itself would have needed a new format, and a second rule for blocks in doubt. **It was
[taken out again](one-sync-before-announcing.md),** so the third row is about 20 ms slower than the tables above say.

| To get 1.5 MB of new memory | ms |
|---|---|
| Plain faults | 0.95 |
| `MADV_POPULATE_WRITE` | 0.78 |
| The same on four or eight threads | 0.97, 0.87 |
| A huge page | 26 |
| **Touched beforehand** | 0.08 |

Tuning malloc gave 31 in one run and 41 in another, beside 34 and 30, and was dropped. A spare of the size of the last buffer missed in the bridges, where that is
a forecast's page.

## What is left of 30 ms

| Step | ms | What would shorten it |
|---|---|---|
| The script's own HTTP, at three places | About 8 | |
| The first bridge: hexadecimal, hashes, sketch | 4 | Decoding and hashing while the request comes |
| The first relay, before it forwards | 3 | Passing a pool's datagrams on as they come |
| The second relay's rebuild | 2.3 | |
| Its validation: inputs 1.2, coins 0.8, rules 2.0, signatures and storing 2.4 | 6.4 | Threads for the first three |
| Signing, pushing and the second bridge's rebuild | 3 | Keeping the hashes of a forecast's pages |
