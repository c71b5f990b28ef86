# Virtual time against real time

## The problem

Virtual time charges fixed costs for processor work ([virtual-time.md](virtual-time.md)). Its figures are
worth something only if those costs are near the truth, and if it agrees with the real lab where that can
still be trusted. The aim was 20%, for the median client and the pool delay.

## The costs

`costs_bench` on an idle 2.6 GHz AMD EPYC, six runs, in processor time with warm caches:

| Work | First guess | Measured | Charged |
|---|---|---|---|
| A send of 100 bytes over loopback | 3 to 4 µs | 3.9 to 4.1 µs | 3.9 µs |
| An empty read; a datagram read | 1.5 µs; 0.5 to 0.7 µs | 0.61 to 0.62; 0.75 to 0.78 µs | 0.6; 0.75 µs |
| A join's key exchange | 45 µs | 35 to 42 µs | 35 µs |
| An Ed25519 check | 45 µs | 55 to 56 µs | 56 µs |
| A transaction's check | 80 µs | 92 to 94 µs | 92 µs |
| Accepting a block that was checked ahead, a byte | 2.5 ns | 3.5 to 4.4 ns | 3.8 ns |
| Loading one | 4 ns | 3.0 to 3.1 ns | 3.1 ns |
| Filling from a sketch; following a recipe | 1; 0.5 ns | 0.45 to 0.47; 0.05 ns | 0.46; 0.05 ns |
| Digests; preparing to serve | 0.6; 1 ns | 0.63 to 0.65; 0.70 to 0.71 ns | 0.63; 0.7 ns |
| Finishing a body that was known; that was not | 0.8; 2.5 ns | 1.15 to 1.25; 2.9 to 3.1 ns | 1.17; 2.97 ns |
| Restoring a piece, of 16; of 2 | 10 µs | 12; 20 µs | 12 µs |

A relay that is given a block is charged the sum of filling, finishing and preparing. A byte of a train
costs the kernel 0.05 ns on loopback, but 0.25 is charged: that leaves out packing and the port's queue, and
real relays took 16 to 25 µs for a push of 50 KB. The kernel's 2 µs for a packet is from [gate.md](gate.md).
The loops' turns, a wake-up, a sync and a relay's start were not measured by themselves.

## The comparison

`bench/modes/run`, on 32 idle cores, one run of each seed. Each cell is real / virtual, in ms. The costs
were those of a first measurement on a loaded machine, which mostly lie within a third of the table's;
a sent byte cost 0.07 ns.

| Scenario | Seed | Median client | Pool delay |
|---|---|---|---|
| `typical` | 1, 2, 3 | 154 / 148, 160 / 146, 169 / 169 | 82 / 76, 87 / 79, 101 / 95 |
| `herd` | 1, 2, 3 | 718 / 696, 732 / 714, 733 / 716 | 311 / 271, 289 / 266, 317 / 291 |
| `hijack`, with drawn miners | 1, 2, 3 | 247 / 222, 217 / 182, **175 / 220** | 245 / 241, **221 / 150**, **220 / 270** |

With the first guesses, and another real run of each, the hijack gave 238 / 198, 201 / 174 and 229 / 220 for
the median, and 243 / 249, 200 / 183 and 255 / 286 for the pool delay. The herd's pool delay was then 15 to
25% low, since its real runs validated more slowly: six runs share the cores.

Three cells of the hijack miss the aim. Its mean steps say why:

| Seed | Way up | Mesh | Validation | Notice | Data | Repair |
|---|---|---|---|---|---|---|
| 1 | 88 / 82 | 16 / 15 | 17 / 14 | 61 / 61 | 74 / 73 | 12 / 12 |
| 2 | **72 / 46** | 16 / 21 | 16 / 14 | 64 / 57 | 67 / 64 | 12 / 12 |
| 3 | **47 / 99** | **14 / 31** | 15 / 14 | 65 / 60 | 81 / 78 | 17 / 16 |

A stranded miner's way up takes from 10 to 400 ms, by the neighbours that it happens to know, and there are
only eight blocks. Two real runs of seed 3 differ as much as the modes do: 175 and 229. The means over the
three seeds are 213 / 208 and 229 / 220. Each mode also chose its own stranded miners, so `hijack.toml` now
names them.

With the table's costs and the named miners (commit 1967a1a2, 32 cores, one run of each seed), real / virtual, in ms:

| Scenario | Seed | Median client | Pool delay |
|---|---|---|---|
| `typical` | 1, 2, 3 | 155 / 145, 154 / 146, 153 / 148 | 81 / 74, 82 / 77, 92 / 90 |
| `herd` | 1, 2, 3 | 721 / 704, 713 / 726, 751 / 727 | 300 / 281, 287 / 275, 338 / 302 |
| `hijack` | 1, 2, 3 | 245 / 234, 176 / 148, 154 / 136 | 246 / 246, 176 / 172, **218 / 150** |

Seventeen of the 18 cells are within 20%, and virtual time is mostly a few percent quicker. The one that misses, by 31%, is from a turn in which the host
withheld 202 s from the machine's cores. Its mean steps agree within 8 ms, and its cause was not found. `load/overloaded-port.toml` breaks P2 alike in both
modes: time-to-all 39.7 / 39.6 s, reach 62 / 68%, pool delay 248 / 219 ms. That virtual run was of 00898821, with the first guesses of the costs.

The steps also showed a fault of the model. In `typical`, seed 3, the mean data step was 36 ms against 5. All
of it was in the first block, which came while clients were still fetching the backlog's pages.

## What the runs found

With drawn miners, seed 3 of the hijack broke P2 for one client in both virtual runs and in one of the two
real ones. In the virtual run that was read, the client had only a one-way path and fetched the whole block.
It asked for the sketch three times, took in about two blocks' worth of data, and needed 7.1 s.
