# Pool to pool: overlapping the steps

**The problem.** After [the first changes](pool-to-pool.md), a block took 52 ms from one pool to the other's template on an idle machine, and 28 on a busy one at real-time
priority. The target is 20. Some blocks were 60 to 230 ms late. All figures are of real time, in ms, for 1.5 MB of which 98% went ahead.

| On the idle machine, to the other pool's template | Before | After | With the fronts (1e7f5795) | Target |
|---|---|---|---|---|
| 98% sent ahead | 55 | **32** | **29, 32, 30** (worst 37) | 20 |
| With syncs of 20 ms | 66 to 73 | **48** | **50, 51, 50** (worst 55) | 42 |
| Also a validator and a node of 300 ms, with instant templates | About 355 | 328 | 322, 326, 326 (worst 332) | 330 |
| bcoin at each pool, with instant templates | Not run there | 21 (worst 25) | Not run | 60 |

Each new figure is the median of a run of seven blocks, and with bcoin of three. The second and third rows' earlier figures are from [the first entry](pool-to-pool.md). The versions did not run by turns there. A missed target is in bold.

The gain is smaller on the busy machine at real-time priority, where threads had been cheap. By turns, the first row there took 26.2, 26.8 and 28.0 before, and 25.8, 23.7 and 21.4 after,
with the fronts (1e7f5795). The worst blocks took 43, 34 and 34 before, and 71, 48 and 24 after.

## Two riddles

Both were solved by a build that logs the start, length and processor of each step.

**The idle machine is slower** for two reasons. Its processor is older, with no AVX-512, and at real-time priority it still took 42 where the other took 29. And its kernel packs
waking threads onto few cores, which real-time priority escapes: that is the step from 42 to 55. In one trace the first bridge and both relays took turns on one core, while
31 others were there. On one core the whole way took 151. So in this benchmark any work costs time, also work that is beside the critical path. On four real hosts it would not.

**The late blocks** came from `spread`, which shared a loop among threads and waited for all. A helper that lost its core held the block up. Four of 40 blocks took 113 to 256,
and the worst spent 67 in one call and 150 in another. `Meanwhile` replaces it: the caller waits 1 ms for a helper, and then does the work itself.
Two of 40 blocks then still took 77 and 131. The second was traced, and waited for the disk, which others were using.

## The steps

From the median block of one traced run each, on the idle machine: before (55513e8b), and after, though without the fronts. A step varies by about 1 between blocks.

| Change | The step | Before | After |
|---|---|---|---|
| Hex, hashes and subtrees while the request comes | From its first byte to a checked block | 7.3 | 5.3; its last byte is 0.8 before the end, and was 4.0 |
| [Cut-through](../src/relay/slowpath/intake/cut_through.h) | From the offer at the first relay to data at the second | 9.6 | 0.8 to 3.1 |
| Two SHA-256 side by side on one thread, and prefetching | A relay's rebuild, trees and digests | 6.4 | 3.1 |
| Touched memory for each thread; small tables, fetched in order | Coins and rules | 6.9 | 3.5 to 4.3 |
| Coins are looked up while the block is described | | | Up to 0.8 of that is hidden |
| The body is written by one thread, and the signatures do not wait for it | From the rules' end to the verdict on disk | 4.2 | 1.9 to 3.0 |
| Hashes are kept from pages | The second bridge's rebuild | 2.2, on eight threads | 1.6, on one |
| The node gets the block as a peer, and `submitblock` 10 ms later; the checksum is made while it asks | From the rebuilt block to the template | 10.9 | 5.0 |
| `Validated` | From the validator's verdict to an instant template, with syncs of 20 ms | About 27 (to the block) | 3.0 |

The mining pool's bridge also no longer fetches the pool's own block back from the node, which took it 3.8.

| `costs_bench`, processor time in ps for each byte | Before | After |
|---|---|---|
| Checking a body of known transactions; of unknown ones | 1,170; 2,970 | 790; 1,710 |
| Sketch and digests | 700 | 420 |
| Accepting a block, with warm caches | 3,800 | 4,120 |

## What failed

- **SHA-256 on one thread alone gained nothing.** With that, cut-through, touched memory and hashing on the request's own thread, the busy machine went from 28 and 31 to 27 and 26.
  Two messages side by side are 1.5 times as fast as one, where eight threads had been faster still. Hashing on the reading thread only slowed the reading, from 2.0 to 4.6.
- **Threads for steps under 1 ms lose on an idle machine.** A tree took 0.3 to 1.8 on eight threads, and takes 0.4 on one. So helpers get only work that nobody waits for yet.
- **Holding back the announcement to the peer,** in place of the call, gained as much with stand-in nodes (1.5 of 8). It would cost a real node its compact block.
- **Looking coins up in two passes, or by walking the layer,** was no faster than the plain loop: 0.73 and 0.63 beside 0.55.

## The verdict goes early, and nothing else

[An earlier try](one-sync-before-announcing.md) let a block count as held before the log's sync. Letting only the announcement go early is not safe either: a pool with a hidden
address takes it for a receipt, in released clients too, and the floor would rest on one disk. An instant template needs neither promise, only the verdict. So that has a message of
its own, which moves no tip and stays out of the client's headers. No write has changed its place. `Cases.instant_template_precedes_sync` cuts the power in that window.

Sending pools the block itself before the sync would hide that in the second row too. It was not built: a client's tip could then be a block that no relay's disk has.

## What is left

| Step | About | Why it stays |
|---|---|---|
| The script's own work at both ends | 7 | It is Python, with one lock for both pools. |
| Two trees and 16 digests at each hop | 1.3 each | Each hop checks for itself. AVX-512 could take 16 hashes at once, where there is any. |
| A relay's rules and sync | 5.5 | Most is cold memory. |

**`world-typical`** misses its 15 ms over light. In real time and at full size the pool delay was 84 where light takes 53, in one run. In virtual time it was 78 before.
With 200 nodes there, cut-through took it from 74 to 73 over a light of 49. That run's charges for processor time were still those of the old code. A relay takes 12 or 13 of the excess either way.
