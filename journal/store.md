# How blocks and coins are stored

## The problem

A relay may announce a block only after validation and fsync, so both lie on every block's path. The budget for a 1.5 MB block whose signatures were checked ahead is 7 ms on four cores. The same code must run on a simulated disk that tears writes, and it must tell damage from a torn write, because damage makes the relay distrust its own work floor.

The coins have since moved to disk, and side branches to views: see [coin-database.md](coin-database.md).

## The coin set: LMDB or memory

A throwaway probe applied eight blocks (7,000 lookups and deletions, 7,000 insertions) to 2 million coins with random keys. The machine was shared and busy.

| | Per block |
|---|---|
| LMDB, before its commit | 36–54 ms |
| LMDB, with a synced commit | 89–225 ms |
| Boost's flat hash set | 2.2–3.7 ms |

LMDB is over the budget fivefold before it syncs anything; presumably each random key dirties a page of its own. It would need a cache in front, checksums on top, and a stand-in for the simulator. So the coins live in memory, and the only durable truth is the block log. Checkpoints are derived data, written by another thread, and can be lost without harm.

The price is memory and opening time, which both grow with the coins. A chain with Bitcoin's number of coins would need a disk-backed set behind `CoinState`, or an external validator.

## Files, not keys and values

With the coins in memory, all that is left to store is appended. `Disk` is therefore a flat directory, and `MemoryDisk` can lose or tear any write that was not synced. The tests cut the power at each write of a history with a reorganisation and invalid blocks, then again during recovery.

The body is written, and its writeback started, while the spending rules are checked. The record that commits it follows validation, so an invalid block is never held after a crash. Starting the writeback early gave medians of 5.2, 5.7 and 4.9 ms, against 8.5, 6.5 and 5.5 ms without it, in alternating runs on a busy machine. At a higher load the difference vanished in the noise.

To see that the tests can fail, three safeguards were removed in turn: the sync, the comparison with the mark, and the undoing of some blocks. Each broke at least two tests.

## Telling damage from a torn write

A bad last record could be either. Options considered, by reasoning alone:

- A second fsync for a commit mark settles it, and adds a device round trip to every block.
- A mark in a file of its own, never synced, is free, but a power cut can set it back by many blocks. Damage in the middle of the log would then pass for a torn tail.
- Two marks at the head of the log itself, written in turn after each fsync, become durable with the next one. They lag by one block at most. This is what is built.

Three more traps shaped the log:

- Repairing on opening would let a second crash erase the evidence before the relay had recorded its distrust. So the first write after damage is a durable `damaged` status, and only then are indexes rewritten.
- Searching for the next frame after a bad one would save more blocks, but a block's bytes are chosen by its miner and could hold a forged frame. The scan stops instead. For the same reason, cutting off an invalid block is synced before anything is written over it.
- Opening reads the newest log record by record. A limit in bytes alone would let it hold hundreds of thousands of empty blocks, so there is also a limit of 4,096 entries.

## Side branches

There is one coin set, which moves to the parent of whichever block is being validated: back with 36 bytes of undo data an input, forward by replay. The last 16 changes stay in memory, so a race reads nothing from disk. At first the set stayed where the last block left it. After the loser of a race, prechecks would then not find the tip's coins, so it now returns to the tip when that is near.

## What did not work

Opening costs about 2 µs for each block kept, and listing them another 0.7 µs. The guess was that 256-bit arithmetic in the header checks was the cause. Removing it gained only 16% (691 to 582 ms for 300,000 blocks); a profile then put the hash table lookups on top. That was left as it is, and stated as a limit.
