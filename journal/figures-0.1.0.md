# The figures of 0.1.0

They are the baseline for later work. A run had 8 relays on 10 Gbit/s ports, 14,350 clients and 1.5 MB blocks,
on one idle virtual machine with 32 AMD EPYC cores: Zen 4 (seeds 4001 to 4003) or Zen 3 (2207 to 2209).
*Stolen* is the core time that its host withheld, of about 1,200 core-seconds.

## Reference scenarios

Three runs on each machine, in ms. Every promise held. A missed target is in bold.

| Scenario | Figure | Target | Zen 4 | Zen 3 |
|---|---|---|---|---|
| `typical` | Time-to-all | 700 | 579, 593, 589 | **701**, 650, 671 |
| | Pool delay | 150 | 71, 62, 65 | 78, 65, 73 |
| | KB a client | 270 | 247, 247, 246 | 247, 248, 246 |
| | Stolen, s | | | 19, 3, 1 |
| `herd-wan` | Time-to-all | 2,800 | 2,647, 2,735, 2,664 | **2,837**, 2,771, 2,754 |
| | Pool delay | | 379, 349, 377 | 430, 402, 429 |
| | Stolen, s | | | 36, 1, 12 |
| `attack` | Time-to-all | 1,100 | 987, 778, 827 | 1,088, 899, 901 |
| | Pool delay | | 76, 68, 76 | 86, 79, 87 |
| | Mining power cut off | 0% | 0%, 0%, 0% | 0%, 0%, 0% |
| | Stolen, s | | | 1, 1, 13 |
| `herd-loopback` | First announcement to last client, median block | half of nginx | **844**, **807**, **806** | **1,089**, **1,139**, **1,011** |
| | The same through nginx | | 316, 270, 295 | 463, 654, 491 |

Zen 3 has little to spare. It missed `typical` by 1 ms and `herd-wan` by 1%, in the runs from which most was
stolen. [Three more runs](baseline.md) there missed only `herd-wan`, once, by 4%.

What holds them back:

- `typical`: the cores. A block costs about 8 core-seconds. Over half of a run's CPU time is the lab's
  own, and on Zen 3 its clients run up to 0.16 s late.
- `herd-wan`: the ports need 2.3 s, and run at 99% from the time a relay holds the block. Before that it
  must cross the mesh, and eight relays check its 7,000 signatures on the same cores, which takes up to 0.4 s.
- `attack`: on Zen 3 the worst block is the one during which a relay dies. The flood's generator shares
  the cores. The hijack leaves 8,700 to 12,100 nodes with no path, and these are not timed.
- `herd-loopback`: Tessera takes 2.7 to 3.0 times as long as nginx on Zen 4, and 1.7 to 2.4 times on Zen 3.
  nginx sends by `sendfile`, so a byte is copied once. Tessera copies it three times: into datagrams that
  echo a token, into the kernel, and out. Even with `sendfile`, the work that remains
  [exceeds the target](nginx-comparison.md#why-half-is-out-of-reach).

## Scale

Three runs on Zen 3. Every promise held. Those in brackets are from a slightly earlier build, with seeds
2110 to 2112.

| Scenario | Time-to-all, s | Note |
|---|---|---|
| `scale/ten-times`: 143,500 clients | 3.80, 4.39, 3.16 | 38, 107 and 10 s were stolen, and the lab's clients ran up to 1.6 s late. On a busy machine it breaks P2. |
| `faults/fork`: a branch of 20 blocks at once | (3.61, 2.81, 3.50) | Needs the whole machine too. |
| `scale/sixteen-relays`, 4 MB blocks | (1.43, 1.41, 1.43) | |
| `scale/one-survivor` | (2.94, 2.93, 2.92) | The one port needs about 2.8 s. |

A fast path holds 111 MB, with 14,350 clients and with 143,500.

## Separate machines

Eight relays with the kernel gate ran on 8-core virtual machines at four sites, 70 to 200 ms apart, with
0.2% loss and an MTU of 1,500. Each machine's network carries 1.0 to 1.5 Gbit/s, and speeds vary between
runs and up to twofold between machines. [The journal](separate-machines.md) lists every run.

| Run | Clients | Result |
|---|---|---|
| `typical`, three seeds | 12,300 | Every promise held. Time-to-all 3.22, 2.84 and 2.95 s; pool delay 289, 245 and 227 ms. |
| `typical`, one seed | 14,350 | P2 broke: 20 of 114,800 deliveries were late, the worst at 6.2 s. P1 held, at 0.29 s. |
| Power cuts, kills, pauses, partitions, an emptied disk and clock steps | 1,232 | Every promise held; P7 was not tested. The longest waits in five runs were 0.55 s for P1, 4.53 s for P2 and 3.39 s for P8. After a power cut of all relays, each served all 54 saved blocks. |

The relays' network limits `typical`: at 14,350 clients a block fills it for all of the 3 s until the next.

## Every feature, timed

`bench/features/run`. The script checks each answer: the lab's verdict, a receipt for every submitted block, and every byte
that `follow` writes. The machine was otherwise idle, with 32 virtual AMD EPYC (Zen 3) cores. Its host withheld
19 core-seconds from the third run on loopback, and at most 8 from any other. The Zen 3 figures are from a
slightly earlier build. Blocks are 1.5 MB unless a row says otherwise.

### One relay on four cores

Three runs of three blocks each, in ms, here also on Zen 4. The pool and the clients run on other cores.

| From, to the announcement | Goal | Cores | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|---|
| Last datagram, transactions sent ahead | 15 | Zen 4 | 9.3, 8.3, 7.6 | 9.8, 7.7, 8.1 | 8.8, 8.3, 8.3 |
| | | Zen 3 | 11.8, 11.0, 11.3 | 11.2, 12.1, 13.1 | 11.5, 11.2, 12.5 |
| Last datagram, unseen | 130 | Zen 4 | 101, 83, 92 | 102, 122, 99 | 100, 105, 88 |
| | | Zen 3 | **137**, **133**, 112 | **137**, **156**, 115 | 107, 108, 112 |
| First byte, unseen | | Zen 4 | 110, 89, 98 | 111, 129, 106 | 109, 111, 95 |
| | | Zen 3 | 158, 141, 128 | 147, 167, 126 | 122, 123, 128 |

On Zen 3, four of the nine unseen blocks miss their goal, by up to 20%. A block's signatures alone keep
four cores busy for about 100 ms. A relay checks them while the block arrives, but here that takes 21 ms at
most. A slower upload shortens the time from the last datagram; that from the first byte counts both.

### Over emulated links

A cell holds the worst block of its run, in seconds.

| Case | Goal | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| To all clients at 3 Mbit/s with no transactions, first block included | 5 | 4.56 | 4.52 | 4.46 |
| At round trips of 300 to 600 ms | 5 | 1.50 | 1.42 | 1.45 |
| With 5% loss | 5 | 0.92 | 0.86 | 0.74 |
| With 20% loss | 5 | 2.30 | 1.23 | 1.17 |
| With an MTU of 1,280 | 5 | 0.61 | 0.54 | 0.52 |
| On a plain 50 Mbit/s line, for comparison | 5 | 0.61 | 0.53 | 0.53 |
| An empty block, to all | 5 | 0.10 | 0.10 | 0.14 |
| 4 MB, sent ahead; unseen | 5 | 0.87; 1.46 | 0.86; 1.47 | 0.86; 1.44 |
| 20 blocks of 5 KB at once; 5 full blocks at once | 5 | 0.55; 1.58 | 0.53; 1.58 | 0.52; 1.53 |
| A 5 Mbit/s pool to a relay, unseen; sent 1.5 s ahead | 4.6 | 2.71; 0.08 | 2.70; 0.08 | 2.70; 0.08 |
| A 20 Mbit/s pool, likewise | 2.6 | 0.74; 0.04 | 0.74; 0.04 | 0.78; 0.04 |
| A relay with an empty disk replays 50 blocks | 15 | 2.82 | 2.77 | 2.42 |
| To its network's 300 clients, before that; from then on | 5 | 0.34; 0.66 | 0.34; 0.72 | 0.33; 0.63 |

### On loopback

| Case | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Three new relays and `follow`, started together, to `fresh` | 1.90 s | 2.01 s | 2.00 s |
| A relay with 3,100 blocks (160 MB), start to announcement | 2.19 s | 2.09 s | 2.16 s |
| The same from an empty disk; times real time, of the 100 full blocks (goal: 100) | 9.6 s; 313 | 8.7 s; 343 | 11.8 s; 254 |
| An idle relay, at worst (goal: 5% of a core) | 0.75% | 0.5% | 0.75% |
| `submit`: empty; 1.5 MB; 4 MB, unseen | 42; 177; 434 ms | 34; 131; 787 ms | 44; 173; 307 ms |
| `submit`: 1.5 MB in transactions of 100 KB | 146 ms | 124 ms | 155 ms |
| `submit`: 3,000 blocks of 1 KB; 100 full blocks | 3.9; 8.7 s | 3.7; 7.1 s | 4.9; 8.7 s |
| A pool that cannot hear, from its start to the announcement | 0.64 s | 0.61 s | 0.62 s |
| `follow`: start to first tip | 52 ms | 50 ms | 57 ms |
| `follow`: catching up with 3,100 blocks, 100 of them full, to disk | 2.4 s | 2.0 s | 2.4 s |
| The slowest of four new blocks to another client meanwhile | 207 ms | 131 ms | 362 ms |

A start includes the 1.7 s for which a relay listens before it announces.

### Away for 1,000 full blocks

`FULL_BLOCKS=1000 bench/features/run commands`, once, on a busy machine: all three relays and the clients
shared six cores at the lowest priority, under a load of 15 to 60.

| Case | Result |
|---|---|
| `follow` catches up with 1,000 full blocks and 3,000 small ones, to disk | 16.9 s |
| Four new blocks to another client meanwhile | 0.48, 0.35, 0.34, 0.31 s |
| Requests for the tip that then missed a cache | 0 |
| A relay replays that chain from an empty disk | 130 s, or 230 times real time |
| A relay with that chain, start to announcement | 2.1 s |
