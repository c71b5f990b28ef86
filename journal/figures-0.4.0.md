# Figures up to release 0.4.0

The manual held these runs until it was cut to one table of one commit. They are of a dozen builds, each named beside its figures, and all are of
real time unless they say otherwise. "This release" and "today's" mean the build that a table names.

## Performance

A run has 8 relays on 10 Gbit/s ports, 14,350 clients and 1.5 MB blocks, and every client compares every
byte. All of it shares one otherwise idle virtual machine with 32 AMD EPYC cores, so that machine's limits, and
its host's other work, are part of the times. [The journal](full-size-runs.md) has each run's seed, build and cost.

```sh
bench/world/run scenarios/world-attack.toml 1 2 3 as-is aim-nodes    # one line for each seed and case
scripts/bench                                                        # against nginx
```

*Reach* is the share of clients that have a block within 5 s, and *time-to-all* runs from the pool's first byte
to the last client. Both are for the worst block of a run. *Pool delay* is the same wait for pools, weighted by
hash power and averaged over blocks. Each row is one run unless it has several figures. A missed target is in bold.

The figures below are not all from one build: each table names its own.

### Against release 0.2.0

Commit 4479599 and 0.2.0 ran by turns, with seeds 9301 to 9303. Every promise held. Each build ran its own lab, and today's is cheaper, so some of a gain may be the lab's.
The target is at most 15% over 0.2.0's time with the same seed. `world-attack` is a hijack of 48 prefixes, a flood, poison and a crash.
Here its `topology` is CAIDA's AS graph of September 2025, and its `nodes_by_prefix` the census of Bitcoin nodes of January 2024.

| Scenario | Time-to-all, s | 0.2.0's | KB a client from relays | 0.2.0's |
|---|---|---|---|---|
| `typical` | 0.53, 0.49, 0.52 | 0.58, 0.66, 0.58 | 287 | 281 |
| `world-attack` (its own target is 1.5 s) | **2.14**, **2.25**, **1.93** | 1.58, 1.73, 1.88 | 168 to 195 | 210 |
| `herd-wan` | **4.25**, 3.07, **3.40** | 2.78, 2.81, 2.90 | 1,588 | 1,601 |
| `edges/links` | 4.54, 4.51, 4.47 | 4.50, 4.64, 4.57 | 1,447 | 1,409 |
| Its clients with 20% loss | **1.34**, **1.44**, **1.16** | 0.82, 0.87, 0.93 | | |
| Its clients with 5% loss | **0.64**, 0.66, 0.55 | 0.52, 0.65, 0.60 | | |
| Its far clients | 1.21, 1.35, **1.52** | 1.15, 1.20, 1.27 | | |

Under attack, reach was 99.96, 99.97 and 99.99%, with 0.07, 15 and 0% of mining power cut off, and pool delay 256 to 342 ms. For 0.2.0 they were 99.99, 99.9 and 99.99%,
with 0, 30 and 0%, and 386 to 404 ms. No pool had a hidden address. Elsewhere reach was 100%. The host withheld four times as much CPU time from today's build
with the first seed as with the others; that run of `herd-wan` had one block of 4.25 s and four of 3.1 to 3.2.

Commit 6669cf5 and 0.2.0 ran likewise with seeds 9401 to 9403, and whole blocks. Reach was 100%, no mining power was cut off and every promise held, except that 0.2.0 broke P2 in each run of `three-herds`, with a reach of 17 to 59%.

| Scenario | Time-to-all, s | Target | 0.2.0's | KB a client from relays | 0.2.0's |
|---|---|---|---|---|---|
| `world-herd`, with 93 sends a client | 1.97, **2.02**, 1.86 | 2.0 | 3.15, 3.09, 3.47 | 125 | 403 to 487 |
| The same with nobody serving | **3.40**, **3.32**, **3.41** | 3.0 | 3.47, 3.53, 3.43 | 1,593 | 1,618 |
| `three-herds` | 3.09, 3.04, 3.40 | 5 | 8.65, 7.69, 9.54 | 127 | 1,138 to 1,236 |

### Other full-size runs

These are single runs of successive builds between d5c88cc and 6669cf5, not by turns, and about half had builds running beside them.
The journals of [stripes](stripes-under-attack.md) and [late transactions](late-transactions.md) have the details.

| Case | Time-to-all, s | Target | Reach, % | Mining cut off, % | Promises |
|---|---|---|---|---|---|
| `world-herd` with 1 Gbit/s ports | **3.61**, **4.59** | 2.5 | 100 | 0 | Held |
| `world-attack` with whole blocks | **4.15**, **4.29**, **3.35**, **4.31** | 3 | 99.79 or more | 0 to 0.14 | Held |
| `world-attack`; three servers in ten are mixed rogues | 3.08, **6.10** | 5 | 99.93, 99.88 | 0.22, 0.07 | Held; **8 late** |
| The same; `stall` | **5.62** | 5 | 99.96 | 15 | **1 late** |
| The same; `corrupt` | **19.6** | 5 | 79 | 30 | **Void; P2 and P8 broke** |
| `world-mixed`, with 345 to 350 KB a client | **0.44**, **0.43**, **0.91** | 0.4 | 100 | 0 | Held |
| `world-steady` | 0.62, 0.76, 0.63; **0.94** with seed 3 | 0.8 | 100 | 0 | Held |

In `load/hijack-end` at e34f9af the ports were **72%** useful, against a target of 90%, and the backlog took 8.9 s. `scale/ten-times` was **void** and broke P2.
Floods has the scenarios with crowds, several of which break P7. The other kinds of rogue have not been run since 0.2.0.

### Overload

718 clients and eight relays, as real processes on eight cores, at 6669cf5. Each port passes 6,500 packets a second, and its relay believes in a tenth more.
Eight blocks of 400 KB come at the stated share of that capacity, and later ones at half of it. *Goodput* is the bytes of finished blocks, as a share of the capacity.
Three seeds each. P1 and P8 held in every run, and every client had every block in the end.

| Port | Load | Goodput, % | Reach, % | Seconds to recover |
|---|---|---|---|---|
| Counts packets | 0.4 | 40, 40, 40 | 100, 100, 100 | 0 |
| | 0.7 | 70, 70, 70 | 99.9, 99.7, 100 | 0 |
| | 1.1 | 68, 70, 68 | 66, 73, 61 | 22 |
| | 1.5 | 66, 68, 62 | 59, 58, 61 | 39 to 49 |
| | 3 | 64, 62, 63 | 50, 44, 46 | 63 to 68 |
| The same, behind a shaper | 0.7 | 69, 67, 67 | 95, 92, 96 | 0 to 2 |
| | 1.1 | 65, 59, 63 | 64, 52, 56 | 32 to 33 |
| | 1.5 | 59, 66, 61 | 56, 56, 61 | 48 to 49 |
| | 3 | 57, 62, 67 | 49, 44, 44 | 70 to 85 |
| Slow, with a queue of 100 ms | 0.4 | 40, 40, 40 | 100, 100, 100 | 0 |
| | 0.7 | 70, 70, 70 | 100, 100, 100 | 0 |
| | 1.1 | 72, 70, 86 | 60, 59, 79 | 7 |
| | 1.5 | 85, 80, 80 | 50, 48, 56 | 18 |
| | 3 | 85, 81, 76 | 49, 51, 49 | 34 to 36 |

The goodput target is 60%, and 50% behind a shaper. `tessera-sim --crowd` runs the same shapes with 287 clients. There **two targets are missed**, and
their tests are marked as expected to fail: goodput at a load of 3 on the first two ports (48 and 46%). So is that of recovery at 1.5 behind a shaper,
which depends on the run's timing. Useful bytes after a hijack are 87 to 91%, against 90.

### Attacks and mining power

`world-attack` on the real graph, with one hidden address for each pool and none in a relay's network. The pools' places
are made up, and five of them mine 75%. The seeds are 2201 to 2205, with eight blocks each. Every promise held in the runs of this table.

```sh
TOPOLOGY=as-rel2.txt.bz2 CENSUS=nodes.csv bench/world/run scenarios/world-attack.toml 2201 2202 2203 2204 2205 \
  real-graph+other-map+long-backlogs+no-renting+hidden    # and with +aim-pools, +aim-nodes, +aim-nodes+replay, ...
```

| The hijack's aim | Reach, % | Clients cut off, % | Mining cut off, % | The same without hidden addresses | Blocks of hidden pools; that left from there | Time-to-all, s |
|---|---|---|---|---|---|---|
| `mining` | 100, 99.98, 100, 99.93, 99.97 | 0.0, 0.0, 0.0, 0.1, 0.0 | 0, 0, 0, 0, 0 | 0.0, 0.0, 0.0, 0.1, 0.1 | 2; 1 | 2.7, 3.7, 2.2, 1.7, 4.6 |
| `pool-networks` | 99.16, 97.88, 98.04, 98.36, 98.03 | 2.7, 3.2, 3.6, 3.3, 3.0 | 0, 0, 0, 0, 0 | 32.6, 31.4, 17.3, 16.8, 16.2 | 16; 1 | 1.2, 4.6, 2.5, 1.6, 2.6 |
| `nodes` | 96.99, 97.19, 96.95, 97.28, 97.02 | 3.0, 2.8, 3.0, 2.7, 3.0 | 0, 0.22, 0, 0, 0 | 0.8, 0.8, 0.9, 0.4, 0.3 | 15; 0 | 2.5, 3.0, 2.7, 2.5, 1.0 |
| `nodes`; replays (2203) | 96.97 | 3.0 | 0 | 0.9 | 3; 1 | 4.5 |
| `nodes`; tampers (2204) | 97.29 | 2.7 | 0 | 0.4 | 3; 0 | 2.2 |
| `nodes`; delays (2205) | 97.02 | 3.0 | 0 | 0.3 | 3; 0 | 1.3 |

The targets are 1% of mining power and, for `nodes`, 4% of the clients. The figure without hidden addresses is the routing model's, for the same announcements.
*Hidden pools* have a way only at that address; the lab picks them to mine far more often than their share. A block that leaves from there is 3 s late.

- **Reach under `nodes` is below 0.2.0's 97.9 to 99.9%**, against another attacker. This one knows of one-way paths, and takes networks into which nothing then gets.
- **Against 0.2.0's attacker, P2 and P7 broke** (`two-way-attacker`, seed 2201), with 50 late deliveries. 2,037 clients lived on one-way paths, and 46 were cut off, with 0.07% of mining power. About five
  clients found no carrier in time. Reach was 99.8% or more, except for 94.4% for one block that left from a hidden address.
- The runs are of three builds. Seed 2201 under the first two aims is of d5c88cc. Seeds from 2203 on under `mining` and `nodes`, from 2204 on under `pool-networks`, and the run against 0.2.0's attacker
  are of 2a1d4ce with the changes of 4b2a187 and b25dfea. The rest, and the last three rows, are of 5df22c3.
- On 5df22c3, **one delivery was late** (5.9 s) with seed 2203 under `mining`. Four more runs were void. Builds and tests ran beside about half of the runs, which raises their times.
  [The journal](pools-under-attack.md#runs-that-were-set-aside) lists those set aside.

### Other attacks

These figures are of release 0.2.0, which had no one-way paths and no hidden addresses. They have not been repeated.
The target for time-to-all, 2 s, is for the first row.

| Case | Reach, % | Target | Time-to-all, s | Mining cut off, % | Promises |
|---|---|---|---|---|---|
| Three nodes in ten serve | 99.93, 99.98, 99.97, 99.93, 99.97 | 98 | 1.80, 1.54, 1.58, 1.61, 1.70 | 15, 0, 15, 0, 0 | Held |
| The hijack strikes in the middle of a block | 99.99, 100, 99.97 | 98 | 2.05, 1.96, 1.89 | 0, 0, 0 | Held |
| 3% serve | 98.98, 98.8 | 95 | 2.77, 2.15 | 46, 45 | Held |
| Nobody serves; eight prefixes for each relay | **55.57** | 95 | 1.60 | 41 | Held |
| It aims at nodes, and drops | 99.61, **92.17**, 99.83 | 96 | 1.07, 6.66, 1.16 | 34, 19, 18 | Held, **void**, held |
| The same; delays | 99.86 | 96 | 1.70 | 2 | Held |
| The same; tampers | 99.83 | 96 | 1.81 | 19 | Held |
| The same; replays | 97.9 | 96 | 3.76 | 18 | Held |
| It aims at pools' networks | 98.55 |  | 0.92 | 32 | Held |
| The same; pools take advice | 99.89 |  | 1.35 | 0 | Held |
| The same; no pool may rent an address | 98.91 |  | 1.40 | 47 | Held |
| Three in ten servers are rogues: mixed | 99.95, 99.51 | 95 | 5.46, 8.62 | 15, 0 | **3 late**, **110 late** |
| The same; `silent` | 99.98 | 95 | 1.83 | 0 | Held |
| The same; `stall` | 99.94 | 95 | 5.27 | 15 | **1 late** |
| The same; `corrupt` | 99.79 | 95 | 6.07 | 0 | **26 late** |
| The same; `old` | 99.98 | 95 | 2.16 | 0 | Held |
| The same; `invalid` | 99.11 | 95 | 6.66 | 0 | **45 late** |
| The same; `leave` | 100 | 95 | 1.73 | 0 | Held |

The hijack left 4,800 to 11,600 clients without a relay, 2,100 where it aims at nodes, and 200 to 1,200 where it aims at pools. Unless a row says so, no pool has taken
advice, so the mining power that is cut off moves in steps of one large pool. Spare
prefixes alone fail because the attacker can take some relays whole and sit on the usual routes to the others;
a few servers mend that.

### Without an attack

These too are of release 0.2.0. Reach was 100% and every promise held, except where noted.

| Scenario | Time-to-all, s | Target | Pool delay, ms | KB a client from relays |
|---|---|---|---|---|
| `world-typical` | **0.38**, **0.38**, **0.51** | 0.3 | **73**, **86**, **100** (light: 45, 57, 67) | 335, 339, 340 (target 350) |
| `world-herd` | **3.12**, **3.00**, **3.42** | 1.5 | 453, 427, 388 | **417**, **462**, **425** (target 400) |
| The same with nobody serving | **4.38**, **3.53**, **3.76** | 3.0 | 472, 433, 411 | 1,630; 1,625; 1,631 |
| The same with neighbours and 1 Gbit/s ports | **4.00** | 2.5 | 1119 | 120 |
| Two races of whole blocks, one with a relay down | 3.34 | 5 | 415 | 840 |
| Three whole blocks in 1.5 s; **P2 and P8 broke, and reach was 23 and 25%** | **9.26**, **9.35** | 5 | 585, 522 | 1,276; 1,283 |

In `world-typical` one or two nodes without a mempool decide the worst block, and the median block takes 0.26 s. Where
clients serve, the lab's cores are the limit, since it pays for both ends of every transfer between neighbours.

### On separate machines

Eight relays with ports of about 1.2 Gbit/s, round trips of 20 to 200 ms and 0.2% loss on a real network, which limits packets
more than bytes. Release 0.2.0, three runs each, by turns. [The journal](separate-machines.md) has the method.

| 1,794 clients, whole blocks | Worst block, s | Median block, s | Of nginx's (target 0.5) |
|---|---|---|---|
| nginx: warm connections, nearest server, BBR | 4.93, 5.18, 5.27 | 3.99 | |
| Three nodes in ten serve | 1.64, 1.73, 1.98 | 1.59 | 0.40 |
| Nobody serves | 3.07, 3.41, 2.93 | 2.90 | 0.73 |

`typical` with all 14,350 clients needs about all that such ports carry. These runs of 6669cf5 had `uplink_mbit = 1500`, four sites 70 to 200 ms apart,
and an MTU of 60,000, which hides the cost of small packets. The network's delays replace the classes' `rtt_ms`. `bench/hosts/run` plays each host. The builds ran by turns, with seeds 9701 to 9703.

| Case | Reach, % | Time-to-all, s | Broken |
|---|---|---|---|
| `typical` | 99.97, 99.97, 99.98 | 9.1, 6.0, 6.0 | **P2**, for 10, 5 and 4 deliveries |
| The same, release 0.1.0 | 99.78, 99.92, 99.91 | 8.6, 7.3, 6.2 | P2, for 85, 38 and 43 |
| The same, release 0.2.0; one run | 82.36 | 25.3 | P2, P8 |
| A block every 4 s | 100, 100, 100 | 4.1, 3.8, 4.8 | None |
| A tenth of the clients; blocks enter by a relay whose port is a tenth of its `uplink_mbit` | 100, 100, 100 | 3.1, 2.5, 2.9 | **P1**, by up to 0.2 s, for one of the first two blocks |

No mining power was cut off. Today's relays send a client 286 KB for each block, where 0.1.0's send 251. The last row had hosts of half the size.
With faults and a flood besides, an unseen block that entered by such a port [broke P2 by up to 1 s](separate-machines.md#the-fault-check-on-6669cf5).
Relays need ports with room to spare; `tessera-plan capacity` computes the need.

### Long chains

Catching up from one relay 200 ms away, on the simulator's network (no CPU time). The figure is the
blocks' bytes as a share of the link, from the start of the program; the target is half.

```sh
build/bench/catch_up_bench --mbit 20 --seconds 20 --block-bytes 2000 20000 1500000   # also --relay
```

| Link | Who | Empty blocks | 2 KB | 20 KB | 1.5 MB |
|---|---|---|---|---|---|
| 2 Mbit/s | Client; relay | **48%**; **36%** | 72%; 75% | 80%; 80% | 88%; 86% |
| 20 Mbit/s | Client; relay | 54%; **18 to 32%** (`--seconds 5`, three seeds) | 83%; 80% | 83%; 85% | 79%; 84% |
| 20 Mbit/s, 1% loss | Client; relay | | 71%; 61% | 75%; 75% | 78%; 84% |
| 100 Mbit/s (`--seconds 10`) | Client; relay | | | 76%; 81% | 75%; 83% |

A relay fetches 2,048 blocks ahead at most, and syncs up to 64 small ones at once.

A real relay with an empty disk, on four cores, 200 ms from two peers with 0.2% loss, against
the time that it is granted. One run each in the lab, as in `scenarios/edges/long-backlog.toml`,
on a 32-core machine with a load of 50 to 90.

| It lacks | Granted | Advertises after | Its CPU time |
|---|---|---|---|
| 40,000 empty blocks | 28 s | 15.2 s | 5.5 s |
| 200,000 empty blocks | 128 s | 61.1 s | 39.7 s |
| 40 full blocks, the whole lab on those four cores | 13.2 s | 10.1 s | |
| The same, while other programs left it 0.9 of a core | 13.2 s | **24.1 s** | 21.4 s |

With real processes, from `bench/submit/run`, one run each unless stated. A submission ends with its last receipt. Only the first
row is from an idle machine.

| Blocks | Link | A node submits | A pool submits | `follow` |
|---|---|---|---|---|
| 40 of 1.5 MB | 100 Mbit/s | 59% | 68% | 83% |
| 2,000 of 1 KB | 3 Mbit/s | 55% | 55% | 79% |
| 400 of 100 KB, two runs | 50 Mbit/s | 67%, **39%** | 74%, 67% | 79% |

An empty block is a fifth of its own offer and framing, so submitting those cannot reach half.

### Elsewhere

Every feature, timed has one relay's latency, catch-up, start-up and edge cases.
Floods, the ledger and placement have their own figures.
On loopback, `scripts/bench` takes **2.6 times** nginx's time, and a relay spends **3.4 times** its CPU time for a gigabyte
([why](nginx-comparison.md)). There is no current figure for 143,500 clients.

## Every feature, timed

```sh
bench/features/run                        # everything: about 4 minutes
bench/features/run one-relay              # or links, sizes, uplinks, replay: scenarios/edges/, through tessera-lab
bench/features/run commands operators     # three relays on loopback, through the commands that users type
```

These figures are of release 0.2.0. Performance has later ones for `links` and `uplinks`.

The script draws new blocks for each run and checks each answer: the lab's verdict, a receipt for every submitted block,
and every byte that `follow` writes. The machine has 32 virtual AMD EPYC cores and no other work. The three runs of
`one-relay` shared it with each other, and so did those of `links`, `sizes` and `uplinks`. Blocks are 1.5 MB unless a row says
otherwise. A missed goal is in bold.

### One relay on four cores

Three blocks in each run, in ms. The pool and the clients are not confined.

| From, to the announcement | Goal | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Last datagram, transactions sent ahead | 15 | **15.3**, 12.1, 11.3 | **18.8**, 14.4, 13.4 | **18.4**, 10.1, 11.0 |
| Last datagram, unseen | 130 | 91, 124, 111 | 88, 101, 105 | 107, 85, 96 |
| First byte, unseen | | 101, 131, 119 | 99, 111, 114 | 117, 94, 104 |

A block's signatures alone keep four cores busy for about 100 ms. A relay checks them while the block arrives, so a
slower upload shortens the time from the last datagram.

### Over emulated links

A cell holds the worst block of its run, in seconds.

| Case | Goal | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| To all clients at 3 Mbit/s with no transactions, first block included | 5 | 4.67 | 4.57 | 4.49 |
| At round trips of 300 to 600 ms | 5 | 1.59 | 1.44 | 1.48 |
| With 5% loss | 5 | 0.69 | 0.69 | 0.52 |
| With 20% loss | 5 | 1.05 | 1.06 | 0.83 |
| With an MTU of 1,280 | 5 | 0.67 | 0.61 | 0.48 |
| On a plain 50 Mbit/s line, for comparison | 5 | 0.66 | 0.64 | 0.54 |
| An empty block, to all | 5 | 0.09 | 0.14 | 0.10 |
| 4 MB, sent ahead; unseen | 5 | 0.82; 1.52 | 0.87; 1.63 | 0.89; 1.65 |
| 20 blocks of 5 KB at once; 5 full blocks at once | 5 | 0.55; 0.91 | 0.54; 1.24 | 0.71; 1.28 |
| A 5 Mbit/s pool to a relay, unseen; sent 1.5 s ahead | 4.6 | 3.18; 0.08 | 3.10; 0.08 | 3.08; 0.09 |
| A 20 Mbit/s pool, likewise | 2.6 | 0.82; 0.05 | 0.86; 0.03 | 0.74; 0.04 |
| A relay with an empty disk replays 50 blocks | 15 | 3.23 | | |
| To its network's 300 clients, before that; from then on | 5 | 0.30; 0.69 | | |

### On loopback

| Case | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Three new relays and `follow`, started together, to `fresh` | 2.10 s | 2.06 s | 2.22 s |
| A relay with 3,100 blocks (160 MB), start to announcement | 1.98 s | 1.99 s | 1.88 s |
| The same from an empty disk; times real time, of the 100 full blocks (goal: 100) | 10.5 s; 287 | 11.6 s; 258 | 12.1 s; 248 |
| An idle relay, at worst (goal: 5% of a core) | 0.75% | 0.5% | 0.5% |
| `submit`: empty; 1.5 MB; 4 MB, unseen | 28; 107; 406 ms | 28; 232; 297 ms | 25; 101; 354 ms |
| `submit`: 1.5 MB in transactions of 100 KB | 108 ms | 115 ms | 105 ms |
| `submit`: 3,000 blocks of 1 KB; 100 full blocks | 4.8; 7.1 s | 5.9; 7.1 s | 4.6; 6.7 s |
| `submitblock` at a bridge, with curl: empty; 1.5 MB; 4 MB, unseen | 29; 93; 207 ms | 30; 105; 232 ms | 30; 100; 209 ms |
| A pool that cannot hear, from its start to the announcement | 0.89 s | 0.88 s | 0.94 s |
| `follow`: start to first tip | 48 ms | 49 ms | 25 ms |
| `follow`: catching up with 3,100 blocks, 100 of them full, to disk | 1.9 s | 1.9 s | 1.8 s |
| The slowest of four new blocks to another client, during that and after | 134 ms | 138 ms | 201 ms |
| `--on-newest-tip` with a hook of 0.1 s: its last run after a burst of 1,000 blocks | 121 ms | 139 ms | 155 ms |
| `tessera-client status`: `--state`; `--roster` | 16; 95 ms | 17; 102 ms | 11; 97 ms |
| `roster sign`, with 350 pools | 87 ms | 87 ms | 83 ms |
| A revocation, from a reload to a bridge (goal: 15 s) | 2.4 s | 2.3 s | 2.4 s |
| A move, from another relay's reload to being ready | 2.7 s | 2.5 s | 2.8 s |

A start or a move includes the 1.7 s for which a relay listens before it announces.

### Limits

- A relay that lost its disk checks every signature again, at 0.35 to 0.45 s of CPU for a full block. That is inside
  what a long backlog is granted if it has four cores to itself. Until
  it advertises, its clients use the others. A snapshot spares it the replay.
- 3 Mbit/s leaves 0.7 s for everything but the datagrams.

## Floods and crowds

All figures are from a 32-core EPYC virtual machine. The scenarios are in
`scenarios/flood/`: 8 relays on 10 Gbit/s ports, 14,350 clients and whole 1.5 MB blocks. A tenth of the nodes reach only
relay 0, and 200 share one address. `scenarios/flood/tenth/` has copies with a tenth of the clients, crowd and ports, for fewer cores.

| Command | Prints |
|---|---|
| `bench/flood/run SEED... [CASE...]` | Each block's time-to-all beside the same scenario without the attack, the flood as it arrived, and the fast path's memory and growth |
| `bench/flood/cost` | A relay's core time for each million separate packets, with the socket filter and with XDP |
| `bench/flood/serving-port` | What a serving client reads of a flood at its port, and its blocks' times and its memory meanwhile |

### This release

Each row is one run, on a machine that did other work at idle priority. A commit marked * is the nearest to the working tree that ran.
Late counts pairs of client and block.

| Scenario | Commit | Seed | Each block's time-to-all, s | Late |
|---|---|---|---|---|
| `crowd-first-large` | e34f9af | 2404 | 4.8, 4.9, 4.6 | None |
| `ambush-after-restart` | 4bb3402* | 2303 | 4.6, 5.0, 4.6, 4.8 | None |
| | f3cb598*, on idle cores | 2203 | 4.6, 9.1, 4.2, 5.5 | 409 |
| | f3cb598* | 2103 | 4.8, 4.2, 10.4, 5.3 | 1,173 |
| `crowd-first` | f3cb598* | 2029 | 5.0, 4.8, 5.1 | 41 |
| `crowd-on-one` | f3cb598* | 2021 | 4.3, 11.5, 6.1 | 4 |
| `every-kind-spoofed` | f3cb598* | 2030 | 3.8, 4.5, 4.2, 3.9, 4.1 | None |
| `newcomers` | f3cb598* | 2031 | 3.9, 4.7, 4.6 | None |
| `everywhere` | 7d59590* | 2015 | 4.0, 4.2, 3.9 | None |
| `ambush-modest` | 7d59590* | 2006 | 4.5, and then two that some clients never had | 2,033 |

**Under a crowd P7 holds with no margin, or is missed.** The late nodes are nearly all those that reach only relay 0, and the crowd,
the clients and eight relays need all 32 cores. `crowd-first` and `crowd-on-one` held with 0.2.0.
[The journal](order-of-service.md#with-standing-requests-the-nodes-that-have-one-relay) has the causes that are known.
The other scenarios have no figure on this release's final code.

### Release 0.2.0

Each run had a new seed. Without an attack a block took about 3.2 s.

| Scenario | Attack | Each block's time-to-all, s | Late |
|---|---|---|---|
| `crowd-first` | 2,000 greedy clients before 5,600 honest nodes | 3.7, 3.3; 4.0, 3.5; 3.7, 3.2 | None |
| `crowd-first-large` | 15,000 before them | 5.5, 3.6, 3.7 | 359, for the first block |
| `crowd-renewing` | The same, with new tickets whenever they are not served | 5.4, 3.9, 3.8 | 192, for the first block |
| `crowd-trickling` | 2,000 that came at 10 a second | 3.3, 3.2, 3.2 | None |
| `crowd-on-one` | 15,000 newcomers at relay 0 | 4.1, 3.8, 3.8 | None |
| `ambush` | 15,000 join after the honest clients and lie in wait | 3.5, 3.9, 4.4 | None |
| `ambush-after-restart` | The same, while every relay restarts | 4.2, 3.9, 4.3, 4.0; 4.5, 9.3, 4.2, 4.8; 4.4, 9.5, 5.1, 4.1 | None; 3; 6 |
| `everywhere` | 2.9 million packets a second over all relays, and 1,000 greedy clients | 4.1, 3.7, 3.8 | None |
| `single-packets-pair` | 3.0 million separate packets a second at the only relay of 1,400 nodes. Two relays, each with the load of one in eight. | 3.1, 3.3, 3.1 | None |
| A serving port | Over 1.9 million a second. One thread reads 880,000 of garbage, 820,000 greets, 760,000 forged, 690,000 genuine requests or 560,000 full datagrams. | 0.1 to 0.3, for that client | None |

The fast path held 118 to 119 MB and did not grow in any run, nor did the serving client.
Beyond what a serving client reads, the kernel drops its neighbours' datagrams with the flood's.

## The store at age

```sh
scripts/build programs age_bench
build/bin/age_bench --dir /var/tmp/full                                  # 7 minutes, up to 25 GB
build/bin/age_bench --dir /var/tmp/tenth --coins 5000000 --blocks 100000
build/bin/tessera-lab run scenarios/scale/new-clients.toml               # for a tenth, divide `nodes` and `blocks`
```

`age_bench` starts a store from a snapshot of so many coins, and adds so many empty blocks. It then times new 1.5 MB blocks whose inputs come from all over the coin set, with four validation threads, and checks each verdict. A block's time includes its sync, and no network. The start is that of a real relay, alone on its roster; 1.7 s of it is the restart rule's listening, during which the store opens. For a power cut, the relay is killed and its files are dropped from the page cache.

One run at each size on an idle 32-core AMD EPYC virtual machine. A cell has the median and the worst, in milliseconds unless it names a unit.

| | Aim | 50 million coins, a million blocks | A tenth |
|---|---|---|---|
| From the start to announcing (3 starts) | 3,000 | 1,870; 1,910 | 1,882; 1,885 |
| The same after a power cut | 3,000 | 1,866; 1,974 | 1,906; 1,917 |
| Opening the store alone, nothing cached | | 460; 974 | 207; 651 |
| Peak memory of the benchmark | 2 GB | 1.25 GB | 0.73 GB |
| A tip that was sent ahead (200 blocks) | 15 | 6.4; **21.3** | 5.9; 9.4 |
| The same behind a valid side block 98 deep | 50 more | 17.6; 40.3 | 13.7; 35.0 |
| The same behind an invalid one | 50 more | 16.2; 24.0 | 7.8; 12.1 |
| The same behind a branch that forks 200 deep | 50 more | 9.4; 16.1 | 10.3; 15.4 |
| The same during a snapshot | 50 more | 6.3; 11.0 | 5.3; 6.4 |
| The same during a scrub at full speed | 50 more | 6.0; 9.8 | 6.0; 7.7 |
| The same during the first pruning | 50 more | 8.4; **61.9** | 5.4; 11.3 |
| The first tip after that branch has won | 50 more | **5,963** | **6,624** |
| A block of that branch | | 156; 913 | 174; 767 |
| A tip that was not sent ahead, nothing cached | | 244; 260 | 239; 262 |
| Writing a snapshot | | 25.8 s | 4.6 s |
| Starting from a snapshot | | 42.0 s | 2.7 s |
| A scrub at full speed | | 27.1 s | 3.8 s |
| The last of 14,350 new clients has the tip (three seeds; of 1,435, one) | 5,000 | 4,727; 4,895 | 1,501 |

Bold figures miss their aim. Nearly all of an unseen block's time is libsecp256k1's. A relay starts on it sooner than this benchmark does: it checks the signatures in what a pool or peer has sent so far, and during a replay those of the next block. Such checks run on one thread fewer than `validation_threads`, at a low priority. `store_bench` times the steps of one block on a young chain.

## Sweeps of fresh seeds

Some fresh seeds still fail. A seed counts once in each column:

| Family | Commit | First seed | Seeds | Wrong answer | Never delivered | Late | Too many sends |
|---|---|---|---|---|---|---|---|
| Plain | e7d4bda | 530000000 | 20,000 | 0 | 0 | 2 | 1 |
| `--neighbours` | e7d4bda | 530000000 | 20,000 | 0 | 0 | 9 | 6 |
| `--pools` | e7d4bda | 530000000 | 20,000 | 0 | 0 | 16 | 3 |
| `--rogues` | e7d4bda | 530000000 | 20,000 | 1 | 1 | 6 | 12 |
| `--impostors` | e7d4bda | 530000000 | 600 | 0 | 0 | 0 | 0 |

The wrong answer is mended in 997d86e. The undelivered block is deadline-30. Late includes a `saved` or a `fresh` that had not come when the run ended.

## Reach in the routing model

These shares are cut off by 48 announcements, as the median (worst) of 11 draws of 14,000 nodes and 350
pools. The 8 relays have one prefix each, and 30% of the nodes serve. Five pools mine 75%, so mining power
moves in steps of 15%. Pools' places are made up, since no public data gives them, and none rents at a host.

| Clients | `aim` | Clients cut off | Mining cut off | With a hidden address | Exposed |
|---|---|---|---|---|---|
| With one-way paths | `mining` | 0.0% (0.2%) | 0.1% (15%) | 0.0% (0.1%) | 0.1% (15%) |
| | `nodes` | 3.0% (3.3%) | 0.6% (16%) | 0.0% (0.1%) | 0.1% (0.1%) |
| | `pool-networks` | 1.1% (1.8%) | 30% (60%) | 0.0% (0.1%) | 0.4% (15%) |
| `--two-way-only` | `mining` | 0.0% (0.3%) | 0.1% (15%) | 0.0% (15%) | 0.1% (15%) |
| | `nodes` | 14.3% (14.8%) | 3.3% (34%) | 0.0% (0.1%) | 0.0% (1.0%) |
| | `pool-networks` | 1.1% (14.2%) | 45% (61%) | 0.0% (15%) | 31% (61%) |

```sh
tessera-plan advise --topology as-rel2.txt.bz2 --nodes nodes.csv --seed 1 --servers 0 --serving-percent 30 \
  --prefixes-per-relay 1 --relays 2635,14907,20253,32590,40934,51185,54113,212483
```

The fullest AS holds 14% of the nodes. 48 announcements buy the relays next to it and every prefix in
which it has a server, but its packets still reach far servers, and those relays' still come in.

## Servers of your own

`advise --nodes` places `--servers` serving nodes, and gives the reach under each aim. A sixth go next to
most hosts, where they keep a relay. The rest go to the networks that lose most clients. With no
volunteers (`--serving-percent 0`), and the relays and command above, for one draw:

| Prefixes per relay | Servers | Reach; mining cut off, without and with hidden addresses: `mining` | `nodes` | `pool-networks` |
|---|---|---|---|---|
| 8 | none | 61%; 70%, 37% | 56%; 57%, 23% | 62%; 70%, 36% |
| 8 | 36 | 99.8%; 30%, 15% | 95.7%; 0.9%, 0.1% | 99.1%; 46%, 0.0% |
| 8 | 72 | 99.9%; 15%, 15% | 96.2%; 1.4%, 0.0% | 99.1%; 46%, 0.2% |
| 1 | none | 24%; 95%, 93% | 20%; 65%, 62% | 23%; 96%, 93% |
| 1 | 36 | 99.8%; 15%, 0.1% | 22%; 65%, 62% | 24%; 95%, 93% |
| 1 | 72 | 99.9%; 15%, 0.1% | 24%; 95%, 93% | 24%; 95%, 93% |

A few servers need spare prefixes. Without them the attacker takes every relay for 8 announcements, and
has 40 left for the servers that keep one.

## Scores of placements

`place` maximises the mean of the first two. These figures are for 8 relays, with ties to the
attacker, all 78,635 attackers, and the nodes counted by AS:

| Placement | One way | Both ways | Heavy | Splitters | Direct |
|---|---|---|---|---|---|
| `place` | 97.68% | 82.70% | 143 | 5,695 | 63.4% |
| `place -k 5` | 97.89% | 84.02% | 139 | 3,725 | 63.0% |
| `place -k 1` | 97.87% | 87.92% | 141 | 3,898 | 62.5% |
| A greedy clique, chosen for one way | 97.84% | 79.98% | 137 | 5,682 | 62.9% |
| The ASes with most nodes (no mesh) | 94.49% | 85.73% | 46 | 64,752 | 57.2% |

A larger full mesh can score worse, since few ASes are in one: 16 relays keep 97.66% and 79.68%. Use
`-k` then. The ASes with most nodes keep more clients, but their relays no longer hear each other.

Data for this page: The CAIDA AS Relationships Dataset, 2025-09-01,
<https://www.caida.org/catalog/datasets/as-relationships/>; and 8,228 reachable Bitcoin nodes of
25 January 2024, crawled and mapped to ASes and prefixes by virtu (`virtu/p2p-network-research`). Neither is
part of this project.

## The synthetic graph beside the real one

| `tessera-plan topology` | Synthetic (seed 1) | CAIDA, 2025 |
|---|---|---|
| ASes | 20,000 | 78,643 |
| Providers, peers per AS | 2.08, 10.2 | 2.05, 10.4 |
| No customers | 82.3% | 84.2% |
| One provider | 42.0% | 42.4% |
| Any peer | 25.5% | 20.7% |
| No customers, and peers with another such AS | 13.8% | 4.6% |
| Degree: median, 90th, 99th percentile | 2, 29, 190 | 2, 17, 263 |
| Largest degree, as a share of all ASes | 10.2% | 12.6% |

The synthetic graph has more possible hosts than the real one, and always a full mesh of 64. Made-up
clients are spread like the real nodes: the largest AS holds 14%, 13 ASes hold 43%, and 300 prefixes
hold 40%.
