# What a block costs a real client

## The problem and the floor

`tessera-client follow` was seen to take 30 ms of processor time for a block of 1.5 MB, and 68 ms with no mempool, where the floors are 2 and 4. The aim was a third of that.
**By turns, a client with no mempool needs half, and one with a mempool about the same as before.**

Those first figures could not be had again. 8be38202 takes 8 and 24 ms below, so a third would be 2.6 and 8. On this machine a block's two merkle trees alone take 1.1 ms, and all its hashes about 3.

## Measured

`bench/client/run`, in real time, three runs each, on three cores of a machine with a load of 50 to 65. Lines are of 50 Mbit/s, and there are no neighbours. Times are in ms for a block, less the idle cost.

| | 8be38202 | Its wake-ups | 423b6004 | Its wake-ups |
|---|---|---|---|---|
| Datagram by datagram, no mempool | 22.1, 25.0, 24.1 | 1,070 | 11.8, 12.0, 11.3 | 120 |
| The same, 96% known | 8.5, 7.6, 7.6 | 130 | 7.1, 7.1, 7.2 | 70 |
| Idle, for a second, with two relays | 0.65 | 8 | 0.9 | 10 |
| In the lab, with a forecast, no mempool | 20.9, 18.7, 18.2 | 300 | 12.8, 13.5, 13.0 | 110 |
| The same, 96% known | 8.5, 6.5, 8.1 | 30 | 7.6, 8.1, 7.9 | 30 |
| Among empty blocks, for 3 s, with eight relays | 7.4 | 83 | 8.0 | 89 |

The first three rows ran side by side, and the others in turn. The idle cost has risen, probably by surveys. The lab's rows include 1 ms of page faults, since a client's heap grows until it holds 16 blocks.

| Change, by itself | Without | With |
|---|---|---|
| Naps, and whatever else came before them, with no mempool | 25.8 | 10.4 |
| A nap ends closer to the reply's end once it knows the pace; one run | 10.4, and 132 wake-ups | 9.7, and 118 |
| A sieve before the table of short ids: five pages against 38,000 transactions, from cold memory | 3.2, 3.3, 3.8 | 2.0, 2.4, 2.4 |
| Mined transactions are fetched in steps before they are freed, likewise | 2.6, 2.7, 3.2 | 1.7, 2.3, 2.1 |

## What is left

By `perf`, on the first line, which slows the client by a third. The idle work of 2 s is included.

| | 96% known | No mempool |
|---|---|---|
| Parsing and hashing | 2.3 | 3.4 |
| Reading the socket, and placing the bytes | 0.5 | 2.6 |
| Matching and filling | 1.1 | |
| Taking mined transactions out | 0.8 | |
| The state's files, with three syncs | 1.0 | 1.2 |
| Signatures | 0.5 | 0.6 |
| Waking up | 0.6 | 0.9 |
| All | 10.1 | 13.7 |

## Not kept

| Tried | Outcome |
|---|---|
| [A mempool with no list](cost-of-a-block-mempool.patch), which works out the order only when it is full | Removal fell from 3.1 to 2.0, 2.5 and 2.0. Prefetching alone gains as much. |
| SHA instructions for merkle trees, in case AVX-512 is slow after a rest | A wrong guess: a tree takes 0.7 to 0.8 ms for 0.5 to 0.6, and a rest costs neither anything. |
| A hundred nodes with neighbours | Eight relays and the swarm overloaded three cores, and the one run that was read was void. Servers took 49 to 70 ms in both versions, with up to 185 checks of relays' word that a block waits. |

## Next

- Measure servers, on a machine that is not short of cores.
- With a forecast, every transaction is parsed twice and goes through two merkle trees twice. A page needs only one flat hash of its wtxids, but that is a new form of page.
- Each second's housekeeping wakes two more threads though nothing has changed.
- The signature of a list of pages is not checked through `Assembler`. So the swarm does not share that check, which is 5% of a virtual run of the attack, and virtual time does not charge for it.
