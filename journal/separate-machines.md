# The promises on separate machines

One host cannot show a power cut, a stepped clock, or a kernel that handles each 1,500-byte packet.
So the relays were run on machines of their own, and judged by a second checker. The runs are in the order of their builds:
before 0.1.0, [0.1.0](#on-the-builds-that-became-010), [0.2.0](#with-neighbours-and-a-flood), and [after it](#with-standing-requests).

## Method

Virtual machines with AMD EPYC cores: 8 relays (8 cores each, kernel gate loaded), 8 or 15 swarm
hosts (4 cores), one host for the pools (8 cores), and two witnesses running plain
`tessera-client follow`. They stood at four sites, 70 to 200 ms apart with 0.2% loss each way, and
20 ms within a site. The MTU was 1,500. The classes are those of `scenarios/typical.toml`, with the
network's delays in place of `rtt_ms`; their loss and caps were added on top.

The network is virtual. Each machine's link is forwarded in user space by one core, and carries 1.0 to
1.5 Gbit/s. Speeds vary between runs, and up to twofold between machines. A power cut drops unsynced
writes but tears no 4 KiB block, and an `fsync` takes under a millisecond. All clients of a host
share its address.

Fault times were measured: a probe beside each relay, killed and frozen with it, sent 50 datagrams a
second to the others, and its gaps became the faults file. Besides `tessera-lab check`, a throwaway
checker written from the promises alone read the same records, the relays' traces and the witnesses'
output. With the record spoiled on purpose, it reported each of P1 to P6 and P8. P7 was not tested.

## Faults

1,200 nodes, 30 pools and the two witnesses. A 1.5 MB block every 3 s for 150 s: 54 valid blocks, of
which 4 lost a race and 7 had only unseen transactions, and 3 invalid ones. `uplink_mbit` was 1,000,
so that an unseen block needs 2 s of the eight ports; more clients would leave no room for a fault.

In order: a power cut; SIGKILL; a pause of 8 s; a split of four against four for 12 s; a one-way
split for 9 s; a power cut and an emptied disk; clocks stepped by -1 h and +3 h; power cuts of two
relays, one with its clock still wrong; a witness cut off for 10 s, and a pause; a power cut of all
eight for 6 s.

Afterwards all eight lost power again. New followers then fetched the chain from all relays, and
from each relay alone. Every file's header hash, merkle root and witness commitment were recomputed,
and its bytes compared with the copy that a witness got during the run.

| Run | Build, seed | Longest wait: P1, P2, P8 | Restart to announcement | Saved and fetched again | Verdict |
|---|---|---|---|---|---|
| 1 | `af07d8b`, 1 | 0.87, 4.02, 3.39 s | 2.3 s | 54 of 54 | Held; but see the first failure |
| 2 | `1e8db67`, 2 | 0.31, **12.9**, 3.35 s | 2.3 s | 54 of 54 | **P2 broken**: the second failure |
| 3 | `1e8db67` and the back-off, 2 | 0.42, 3.98, 3.38 s | 2.5 s | 54 of 54 | Held, once clock drift was taken out: the third failure |

In run 1 an ordinary block reached everyone in 0.6 to 0.8 s, and in up to 1.2 s during a split.
Unseen blocks took 2.9 to 4.1 s; the slowest lost a relay on its way and was overtaken by a race.

## The typical run

Eight blocks, 3 s apart, with one pool for 40 nodes. Every run is listed, except one at 13,475
clients that lacked a swarm host and could not be judged; its blocks took 2.7 to over 5 s.

| Clients | Swarm hosts | `uplink_mbit` | Build, seed | Time-to-all | Pool delay | Mesh | Verdict |
|---|---|---|---|---|---|---|---|
| 2,050 | 8 | 1,000 | `af07d8b`, 1 | 0.84 s | 137 ms | 131 ms | Held |
| 8,200 | 8 | 1,500 | `af07d8b`, 1 | 2.64 s | 289 ms | 110 ms | Held |
| 10,250 | 8 | 1,500 | `af07d8b` (newer processes), 11 | 3.70 s | 327 ms | 114 ms | Held |
| **10,250** | 15 | 1,200 | `c0f3d56`, 11 | 2.89 s | 403 ms | 120 ms | Held |
| **10,250** | 15 | 1,200 | `c0f3d56`, 12 | 2.85 s | 323 ms | 107 ms | Held |
| **10,250** | 15 | 1,200 | `c0f3d56`, 13 | 2.91 s | 353 ms | 115 ms | Held |
| 14,350 | 8 | 1,500 | `af07d8b`, 1 | over 28 s | 469 ms | 326 ms | P2 broken |
| 14,350 | 15 | 1,500 | `c0f3d56`, 11 | over 28 s | 810 ms | 4.7 s | P1, P2 broken |
| 14,350 | 15 | 1,000 | `c0f3d56`, 11 | over 28 s | 1,452 ms | 6.0 s | P1, P2 broken |
| 14,350 | 15 | 1,000 | `1e8db67` and the back-off, 11 | over 28 s | 615 ms | 2.5 s | P1, P2 broken |
| 14,350 | 15 | 1,000 | `6877625`, 11 | over 28 s | 969 ms | 5.5 s | P1, P2 broken |

The relays' network is the limit. At 10,250 clients a block is 247 KB each, or 20 Gbit: 2.1 s of
eight 1.2 Gbit/s ports. Each relay's link then used its whole core, while the machine used 3 to 5
of 8. A block takes nearly the 3 s until the next, so little more fits; no size between this and
13,475 was tried. Nearly doubling the swarm hosts did not help 14,350 clients, whose 29 Gbit a block
exceed what the ports carry in 3 s.

## What failed

**The lab called the genesis block invalid.** Relays that are up before the pools announce it. The
lab reported P5 broken in run 1, and the second checker did not. The record now lists that block.

**The lab judged clients that had not started.** In run 2, both checkers found P2 broken for the
first three blocks, before any fault. Only separate processes on two slow hosts were late. Sixteen
on each host were still reading their mempools, with all four cores busy, and some printed their
first status 8 s into the run. The swarm had said that clients lacked a relay, and gone on. It now
refuses to. Run 3 has the same seed, blocks and faults, with 60 s to prepare in place of 35. In run 1
the same thing made the first block take 1.6 s.

**The clocks drifted.** For run 3 the lab first reported 22 announcements made before validation.
They seemed up to 53 ms early, and it allows 50. The probes showed two relays' clocks 56 and 65 ms
ahead of the median, after half an hour without synchronisation. With each relay's measured offset
taken out, the same record passes. On the relays' own clocks, none of 670 signatures came before its
block was held. The last run at 14,350 drew a P5 report too, and its traces are as clean. Times in
the later runs are uncertain by about that much.

**Overload feeds itself.** Beyond the ports' capacity P2 must break, but P1 need not, and useful
throughput should not fall. The first guess was that `uplink_mbit` stood above the true rate. That
was wrong: at 1,000 it was worse. Clients sent 17 M datagrams in 28 s, of which requests and polls
explained about half. A client asked every relay to describe each stalled block every 700 ms, and
behind full ports all downloads stall. That wait now doubles, up to 11 s. One run each, at 14,350
clients and 1,000 Mbit/s, on builds that also differ in other commits:

| | Before | With the back-off | Later (`6877625`) |
|---|---|---|---|
| Datagrams from clients | 17.2 M | 11.2 M | 13.5 M |
| Block data that they received | 11.0 GB | 15.9 GB | 11.8 GB |
| Slowest relay | 6.0 s | 2.5 s | 5.5 s |

So clients send less, but no gain in throughput is shown, and this is not cured: the ports could have
carried 28 GB, and P1 still breaks. Over 4 M requests remain, most of them refused as busy; even at
10,250 clients three in four are. Each small packet costs such a
virtual link far more than it costs a real port, so real servers should suffer less; that is unmeasured.

## The fault run, repeated

The fault run was made once more, on build `6b521f5` with seed 3 and fresh machines. The workload,
faults, limits and timing were those of run 3. **Both checkers found that every tested promise held.**
The relays' measured clock offsets, 12 ms at most, were taken out as before.

| Promise | Limit | `tessera-lab check` | Second checker |
|---|---|---|---|
| P1, longest wait | 2 s | 0.49 s | 0.50 s |
| P2, longest wait | 5 s | 4.34 s | 4.35 s |
| P8, longest wait | 5 s | 3.40 s | 3.40 s |
| P3 | | 54 of 54 saved | All 54 fetched again from each relay, after the last power cut |
| P4 | | Held in 27,446 announcements | Held; restart to announcement took at most 2.46 s |
| P5 | | None of 3 invalid blocks served | Held |
| P6 | | Held in 61,163 moves | Held; all 1,232 clients ended on the best tip |

There was no flood, so P7 was not tested. P2 has the least room: its longest wait was 0.4 s above
run 3's. One run with another seed cannot say whether the build or chance caused that.

## On the builds that became 0.1.0

New machines, of the same sizes and with the same range of delays. The earlier runs' scripts had not
been kept, so the harness and the second checker were written again, by a model that wrote none of the
product. The workload and the list of faults are those above; the faults' times and targets were
chosen anew, before the first run. Clocks were set before each run, and ended within 7 ms.

The second checker was shown nine spoiled records, covering P1 to P6 and P8, and reported each. One
first attempt spoiled nothing: `stale` came 2 s later, which was 4.98 s after the cut. With 3 s it
was reported. The two checkers gave the same verdict on all 35 runs.

### Faults

Every tested promise held in all five runs. Times are the longest waits, by the lab's checker; the
second checker's are within 0.04 s. The last two runs each had fresh machines, and their faults came
0.5 s earlier.

| Build, seed | P1 (2 s) | P2 (5 s) | P8 (5 s) | Restart to announcement | Saved and fetched again |
|---|---|---|---|---|---|
| `85cf6a7`, 4 | 0.40 s | 4.10 s | 3.38 s | 2.4 s | 54 of 54 |
| `f4364aa`, 5 | 0.53 s | 4.42 s | 3.38 s | 2.5 s | 54 of 54 |
| `d2f33b7`, 6 | 0.55 s | 4.33 s | 3.38 s | 2.7 s | 54 of 54 |
| `126b237`, 7 | 0.45 s | 4.53 s | 3.39 s | 2.7 s | 54 of 54 |
| `705b8ac`, 8 | 0.40 s | 4.31 s | 3.37 s | 2.7 s | 54 of 54 |

Each run had over 26,000 announcements for P4, three invalid blocks for P5 and over 61,000 moves for
P6. All 1,232 clients ended on the best tip. They said `fresh` within 0.8 s of being owed it, except
for six with seed 7 and nine with seed 8, which took up to 2.1 and 2.8 s of the 6 s allowed. After the
last power cut, each disk was inspected before its relay started again, and each relay alone then served
every saved block. P7, `isolated`, the restart of a client and a damaged disk were not tested.

P2 has the least room. The 4.53 s were for a block of unseen transactions, submitted 0.4 s after a relay
was paused. One run cannot say whether the build, the seed or the machines made it the longest of the five.

### The typical run

Every run is listed. There were 15 swarm hosts unless noted. Only P2 ever broke; the last column counts
deliveries that took over 5 s, of eight for each client.

| Build | Clients | `uplink_mbit` | Seed | Time-to-all | Pool delay | Mesh | Late |
|---|---|---|---|---|---|---|---|
| `85cf6a7` | 10,250 | 1,200 | 21, 8 hosts | 2.92 s | 243 ms | 128 ms | none |
| `85cf6a7` | 10,250 | 1,200 | 22 | 2.70 s | 194 ms | 101 ms | none |
| `85cf6a7` | 11,275 | 1,200 | 21 | 2.85 s | 267 ms | 105 ms | none |
| `85cf6a7` | 11,275 | 1,200 | 22 | 2.86 s | 258 ms | 103 ms | none |
| `85cf6a7` | 11,275 | 1,200 | 22 | 2.95 s | 231 ms | 110 ms | none |
| `85cf6a7` | 11,275 | 1,200 | 23 | 3.00 s | 253 ms | 93 ms | none |
| `85cf6a7` | 12,300 | 1,200 | 21 | 10.61 s | 402 ms | 101 ms | 191 |
| `85cf6a7` | 12,300 | 1,200 | 21, one host late | 8.78 s | 260 ms | 102 ms | 84 |
| `85cf6a7` | 13,325 | 1,500 | 21 | 7.77 s | 266 ms | 122 ms | 4 |
| `85cf6a7` | 13,325 | 1,500 | 22 | 3.11 s | 318 ms | 99 ms | none |
| `85cf6a7` | 13,325 | 1,500 | 23 | 2.97 s | 293 ms | 89 ms | none |
| `85cf6a7` | 14,350 | 1,000 | 21 | over 25 s | 371 ms | 118 ms | 11,938 |
| `85cf6a7` | 14,350 | 1,200 | 21, 8 hosts | over 25 s | 263 ms | 101 ms | 4,005 |
| `85cf6a7` | 14,350 | 1,500 | 21 | 5.77 s | 385 ms | 123 ms | 3 |
| `b03f973` | 12,300 | 1,200 | 21 | 5.53 s | 348 ms | 98 ms | 1 |
| `b03f973` | 14,350 | 1,000 | 21 | over 25 s | 351 ms | 97 ms | 8,373 |
| `b03f973` | 14,350 | 1,500 | 21 | 3.90 s | 290 ms | 104 ms | none |
| `b03f973` | 14,350 | 1,500 | 22 | 5.90 s | 414 ms | 117 ms | 3 |
| `b03f973` | 14,350 | 1,500 | 23 | 5.48 s | 297 ms | 93 ms | 1 |
| `f4364aa` | 10,250 | 1,200 | 21 | 2.70 s | 310 ms | 107 ms | none |
| `f4364aa` | 11,275 | 1,200 | 21 | 3.83 s | 302 ms | 107 ms | none |
| `f4364aa` | 11,275 | 1,200 | 22 | 4.40 s | 247 ms | 106 ms | none |
| `f4364aa` | 11,275 | 1,200 | 23 | 3.04 s | 306 ms | 97 ms | none |
| `f4364aa` | 12,300 | 1,500 | 21 | 5.49 s | 296 ms | 157 ms | 1 |
| `f4364aa` | 14,350 | 1,500 | 21 | 6.41 s | 377 ms | 138 ms | 30 |
| `d2f33b7` | 11,275 | 1,200 | 22 | 3.05 s | 242 ms | 132 ms | none |
| `d2f33b7` | 12,300 | 1,500 | 21 | 3.22 s | 289 ms | 254 ms | none |
| `d2f33b7` | 12,300 | 1,500 | 22 | 2.84 s | 245 ms | 282 ms | none |
| `d2f33b7` | 12,300 | 1,500 | 23 | 2.95 s | 227 ms | 96 ms | none |
| `d2f33b7` | 14,350 | 1,500 | 21 | 6.16 s | 343 ms | 293 ms | 20 |

On `d2f33b7` the largest size that held with three seeds is 12,300; nothing between that and 14,350 was
tried. The relays' network is the limit. A block for 14,350 clients is 28 Gbit, so each relay must
average 1.2 Gbit/s for the whole 3 s. Its link then used 0.8 to 0.96 of its one core, and the relay's
processes under one core of eight.

The machines slowed during these runs: the same run of `85cf6a7` at 11,275 clients cost the swarms about
30% more CPU time when repeated just after those of `f4364aa`. Seven swarm hosts were also replaced before
those of `d2f33b7`. So small differences between builds mean little.

**Overload no longer feeds itself.** At 14,350 clients and 1,000 Mbit/s, where the ports are too small:

| | The three earlier builds | `85cf6a7` | `b03f973` |
|---|---|---|---|
| Datagrams from clients | 11.2 to 17.2 M | 3.0 M | 2.8 M |
| Block data that they received | 11.0 to 15.9 GB | 23.0 GB | 23.4 GB |
| Slowest relay | 2.5 to 6.0 s | 0.12 s | 0.10 s |

Both the product and the machines changed since the earlier runs, and no old build was run on the new
machines. The gain cannot be divided between the two.

**The clients admitted last starved.** At 12,300 clients the ports kept up, and 99% of the clients had
each block in 3.1 s. But all 140 that ever waited over 4 s were on the two hosts that were admitted last.
Starting another host 12 s late made that one the worst. [seniority.md](seniority.md) has the cause and
the change; with it, the same seed had 1 late delivery in place of 191.

**A download that is overtaken ends with the next block.** In the six late deliveries that were examined
after that change, the client needed whole blocks, and got the late one within 0.6 s of the next. In
`d2f33b7` a download that is 2.5 s old asks with the highest haste. That has not cured 14,350 clients, with
20 late deliveries against 30, and the runs at 12,300 are too few to show a gain.

**Open: a round trip more on the mesh.** In three of the five runs of `d2f33b7`, one or two blocks reached
both of the farthest relays about 160 ms later than usual, which is their round trip to the pools. None
of the 25 earlier runs had that. The cause is not known, and P1 still has 1.7 s to spare.

## With neighbours and a flood

The harness, the recorder and the checker were again written by a model that
wrote none of the product. Sites, delays and loss are as above. A virtual link is limited by packets more than
by bytes: about 130,000 a second for each machine, in and out together, with cores that vary twofold.

### What is promised, and what was checked

From `docs/promises.md`, `clients.md`, `neighbours.md` and `pools.md`.

| Promise | Rule in the checker |
|---|---|
| P1 | A block reaches a relay within 2 s by a path or 5 s by a chain, and each connected live relay holds it within 2 s. No valid block is rejected. |
| P2, P7 | Each client with a path or a chain has each block, losers of races too, and a tip of that work within 5 s. It is P7 during a flood. All end on the best tip. |
| P3 | `submitblock` says saved only once two relays hold the block, and within 5 s. What a relay held before a crash comes from its own disk afterwards. After a last power cut of all, each relay alone serves the whole chain. |
| P4 | A relay's work never falls and its `seq` grows, as signed and as heard. After a start or a pause of 3 s it first announces at least what every live peer had. |
| P5 | No invalid block is held, signed, announced, delivered or called saved. Every file has the miner's bytes. |
| P6 | A tip has its true work, which is more than the last, across restarts too. Each reported block is on the client's disk, after a power cut too. |
| P8 | `stale` within 5 s of losing every path and chain; not `fresh` within 8 s of hearing only a minority; `fresh` within 6 s of a path or chain to a majority; no signed time is ahead. |
| No process ends unasked | |

Not checked: lying relays and rogue neighbours, crowds, newcomers under flood, signed rosters, spare prefixes,
IPv6, stepped clocks, full or damaged disks, pruning, snapshots, and a relay that is `behind`.

### Faults

Nothing of the lab takes part. On 22 machines ran 8 relays (4 cores, gate loaded, `uplink_mbit` 600), 317
`tessera-client follow` processes with `--state` and `--blocks`, of which 15 serve, and three bridges that are
given blocks by `submitblock`: two pools', and one with no key that is two hops from any relay. A recorder on each
machine stamps every line that they print, every call and answer, and every fault. The times at which relays are
given, hold and sign a block come from their own traces. Who was live and reachable follows from the faults alone.

A regtest block of 1.5 MB, made without the product's code, comes every 3 s for 189 s: 67 valid ones, of which
5 lose a race, and 4 invalid ones. The pools send the transactions of two blocks in three ahead.

| To | Faults |
|---|---|
| Relays | SIGKILL of all, of the slow path and of the fast path; pauses; an old disk; power cuts of one with its disk emptied, of two, and twice of all eight; a split of five against three; a one-way split |
| Serving clients | Kills, with kept, old and empty state; pauses; power cuts of two machines; the loss of both servers that a machine depends on, for 9 s |
| Other clients | 73 lose every relay for over 90 s, 16 of them two hops out; 40 hear only the three relays; 40 can only listen; 40 are cut off for 10 s; 10 are killed; 40 have 3% loss, jitter, reordering and duplicates throughout |
| Floods, for 88 s | Separate packets of five kinds: 120,000 to 180,000 a second at four and then all relays, and 50,000 at three serving ports. Those come from the machine's own loopback, since its link would be full; 8,000 more at each of four relays cross it. |

Cuts are kernel routes into an interface that drops silently. The *dense* run adds about 140 random kills, pauses
and cuts, some one-way. The checker was shown 14 spoiled copies of the first record and of the third, covering P1 to P8, and reported each.

The longest waits:

| Build, run | P1 (2 s) | P2 and P7 (5 s): path, chain | `stale` (5 s) | `fresh` (6 s) | Verdict |
|---|---|---|---|---|---|
| `f8c8f8c` | 0.70 s | 2.0, 3.4 s | 4.45 s | 1.9 s | Held |
| `1f9eeb1`, dense | 0.55 s | 2.3, **5.2 s** | 4.40 s | 3.6 s | **P2 missed** by one client, for three blocks |
| `edb2e24` | 1.15 s | 1.7, 2.9 s | 4.30 s | 1.5 s | Held, with clock offsets taken out |
| `edb2e24`, dense | 0.65 s | 2.9, 3.6 s | 4.50 s | 3.1 s | Held, likewise |

The last two have the same blocks and faults as the first two, on fresh machines; power cuts fell up to 2 s later.
The raw record of the third drew seven reports of a signed time over 0.1 s ahead, all on one machine. A round-trip probe
showed its clock 113 ms behind that of its nearest relay. The offsets of 21 machines were then taken out, and no limit was changed.

**The miss in the first dense run.** Seventeen clients had only two servers, of 200 Mbit/s each. Those came back after 9 s and
held the four missed blocks a second later. With the next block the clients needed 2.6 s of the two ports, and took 4.2 s.
The last was the one that serves, though it could have helped the others. All of them share a /24, and so one turn at each
port; whether that is the cause was not traced. The same step took 3.6 s on `edb2e24`; one run cannot say that it is cured.

**One rule of the checker was wrong.** It first reported P4 in that run: after a pause of 2.5 s, a relay signed its own earlier
tip while its peers were a block ahead. P4 covers starts and pauses of 3 s or more, so the rule now leaves shorter ones to
the check that work never falls.

`stale` takes up to 4.5 s, where 0.1.0 took 3.4 s. That is how long an attestation through a neighbour counts. An invalid
block that is submitted through neighbours stays `inconclusive`, since no rejection comes back that way.

### Two bcoin nodes behind bridges

One bridge serves. The other, 70 ms away, starts with no state and no `--neighbour`, and loses every relay 11 s later.
Each node then mines an empty block.

It held five times of five on `f8c8f8c`, and again on `edb2e24`. There the bridge found its neighbour in 0.5 s, and never
left `fresh` in 18 s without a relay. Its node had the other's block in 0.12 to 0.15 s. Its own was saved in 0.23 to 0.25 s.

### Herds on a lab that is not starved

The plan was to spread `world-herd` over many machines. That cannot show 10 Gbit/s ports, as each machine carries a
seventh of that, and datagrams of 59 KB raised it only to 1.8 Gbit/s. So every clock of a whole `tessera-lab run` was
slowed instead, 8 or 12 times on 8 cores, by a preloaded library that scales times, waits and receive stamps. The
ports' caps were scaled alike, and the gate, which reads the kernel's clock, was left out. The cores were then about
a quarter busy. Validation is that much cheaper too. Build `f8c8f8c`, one seed:

| Scenario | Worst block | On 32 cores | Swarm's lag, p99 | KB a client: relays, neighbours | Duplicates |
|---|---|---|---|---|---|
| `world-herd` | 2.19 s | 3.66 s | 6 ms | 225, 1,378 | 0.8% |
| `three-herds` | 2.93 s, all held | 10.6 s | 10 ms | 380, 1,232 | 1.2% |
| `world-herd`, nobody serving | 5.06 s | 4.94 s | 0.7 ms | 1,595 | 0.7% |
| `world-typical` | 0.86 s | 1.26 s | 4 ms | 339 | 11% |

So the lab's cores explained `three-herds` and much of `world-herd`, whose rest was a tail: 0.96 s at the median and
1.6 s for 99%. They did not explain the herd without servers. There the two European relays sent 24 GB each and the
Australian one 2.3 GB.

Running without the gate also showed a fault, mended in `8ef489a`: such a relay dropped every message of type 0x30 to
0x3f, so neighbours, forecasts and signed rosters did not work through it.

### Whole blocks, by turns with nginx

The ports are an eighth of 10 Gbit/s (`uplink_mbit` 1,200), so the herd is an eighth too: 1,789 nodes and 5 pools, on
48 machines of 3 cores, with no caps of their own. The servers have 6 cores. Five blocks of 1.5 MB in each run, with every
byte compared. Tessera is timed from the pool's first byte, so validation and the mesh are included. nginx is timed from
the first request (`http_herd --server --start`), on connections that have carried a block, to the two servers at the
client's own site, with BBR and no slow start after idling. Build `aa9189f`, seeds 7201 to 7203:

| | Worst block of each run | Median block | Of nginx's median | KB a client from the servers |
|---|---|---|---|---|
| nginx | 4.93, 5.18, 5.27 s | 3.99 s | | 1,500 |
| Three nodes in ten serve | 1.64, 1.73, 1.98 s | 1.59 s | **0.40** | 146 to 154 |
| Nobody serves | 3.07, 3.41, 2.93 s | 2.90 s | 0.73 | 1,550 |

The target of half is met, with these reservations:

- A virtual link charges for TCP's acknowledgements too. By bytes alone nginx could take 2.4 s, of which 1.59 s is 0.66.
  Its blocks also got quicker through each run, to 3.57 s at best, and Tessera's worst is 0.55 of that.
- nginx's best setting was one request at a time from each machine, which real clients could not arrange. Two or
  three at a time took 3.5 to 7 s, eight with `limit_rate` 8 to 11 s, ten 10 to 15 s, and all at once 12 to 24 s.
- All machines share one /24, of which a relay lists 16 servers. So Tessera's runs used a build in which `network_of`
  hashes address and port, and in which no node is a separate process, since those use relays only. Some neighbours
  are on the same machine.

Earlier single runs with neighbours had worst blocks of 2.33 s (`c29c552`, clients' machines of 2 cores, which were full)
and 1.47 s (`b06d8f3`). With 14,350 clients those 2-core machines were far too few, and P2 broke at a median of 5 s.

The lab reported P5 in one of the six runs: one machine saw announcements up to 53 ms before the relay held the block.
On the relays' own clocks no signature came early, so it is the drift described above.

### The typical run

**The target of 14,350 clients is missed, and overload is worse than in 0.1.0.** Unchanged builds, by turns; relays of
8 cores with `uplink_mbit` 1,500, which carried 1.0 to 1.5 Gbit/s; 16 swarm hosts. A block needs about 2.8 s of the 3 s
until the next, so this size is at the network's limit for either build. Of 114,800 deliveries:

| Build | Seed | Reach | Late | Of those, never | Mesh | Datagrams from clients |
|---|---|---|---|---|---|---|
| 0.1.0 | 7301 | 99.6% | 271 | 0 | 0.31 s | 3.0 M |
| 0.1.0 | 7302 | 98.5% | 802 | 0 | 0.28 s | 3.2 M |
| 0.1.0 | 7303 | 94.3% | 3,222 | 0 | 0.18 s | 3.7 M |
| `1b27ec7` | 7301 | 44.3% | 46,136 | 31,915 | **4.97 s** | 12.2 M |
| `1b27ec7` | 7302 | 52.6% | 37,069 | 25,412 | **2.65 s** | 11.5 M |
| `1b27ec7` | 7303 | 68.4% | 24,905 | 11,493 | **2.51 s** | 9.1 M |
| `1b27ec7`, 12,350 clients | 7304 | 90.3% | 3,063 | 0 | 0.66 s | 5.3 M |
| `edb2e24`, on other machines | 7401 | 44.6% | 42,050 | 24,518 | **4.81 s** | 10.3 M |
| 0.1.0 | 7402 | 90.8% | 6,823 | 0 | 0.50 s | 3.8 M |
| `edb2e24` | 7403 | 56.1% | 29,955 | 17,837 | **4.06 s** | 9.4 M |
| `edb2e24` | 7404 | 59.4% | 27,867 | 20,056 | **3.23 s** | 9.5 M |

`edb2e24` bounds what a client has in flight and presses relays less once a block is overdue. That showed no gain here.
At full size P1 broke in all six runs of these two builds, and P8 in five: 16 to 219 times, a client said `fresh` too long
after an announced tip had not come. No size at which they hold was found; none below 12,350 was tried. One more
run with seed 7301 has no result, since its record was lost. The lab also reported P5 in all eleven runs, from clock offsets of up to 0.1 s:
on the relays' own clocks no signature came early in the ten that were examined.

Once a port drops packets, clients send more small ones, and each draws a reply. With seed 7302 they sent 4.8 M polls,
3.1 M requests, 0.7 M subscriptions, 0.4 M follows and 0.3 M hellos, against 1.5, 0.8, 0.1, 0.2 M and none in the unhurried
`world-typical`. The relays' output fell from 1.3 to 0.4 Gbit/s and stayed there. Forecasts never got going, since
they wait behind blocks: 0.3 GB of pages were fetched, of 24 GB. Real ports pay far less for a small packet, and the
lab's byte-limited ports showed no such collapse at a tenth of the size.

| Earlier runs, 14,350 clients | `uplink_mbit` | Reach | Mesh | Datagrams from clients |
|---|---|---|---|---|
| `c29c552`, relays of 4 cores | 1,200; 900 | 0%; 0% | 12; 15 s | 12.4; 13.3 M, of which 3 M `Describe` |
| `c4e781a`, which asks no relay about a sound download | 1,500; 1,200 | 81%; 73% | 0.70; 0.36 s | 6.9; 7.4 M |
| 0.1.0, between those two | 1,500 | 97% | 0.27 s | 3.2 M |

In the better run of `c4e781a`, which had no attacker, the two relays that were examined counted about four requests in
five as junior. Three clients never got the first block. Whether the order of service starved them was not traced.

### The simulator

Failing seeds, in a fresh batch for each build. "Unfinished" seeds ran for over 15 s, where the average takes 0.1 s.

| Build | Relays only | With neighbours | Other than a deadline |
|---|---|---|---|
| `db67d2c` | 3 of 100,000 | 127 of 100,000 | P4: 41086046 |
| `b06d8f3` (one checker with the lab) | 32 of 100,000 | 50 of 50,000 | P4: 42041937; one storm of replays; four unfinished |
| `aa9189f` | 5 of 100,000 | 95 of 100,000 | Two storms; three unfinished |
| `edb2e24` | 2 of 100,000 | 57 of 100,000 | Two storms: 46093415, and 47051521 with neighbours |

### The fault check on cdd8401

The same two runs were repeated with the same rules and limits. Sites, delays and the blocks were made anew from the earlier records, and
the spoiled records were not shown to the checker again.

| Run | P1 (2 s) | P2; P7 (5 s) | `stale` (5 s) | `fresh` (6 s) | Verdict |
|---|---|---|---|---|---|
| Standard | **2.45 s** | 2.85; 3.35 s | 4.5 s | 2.85 s | **P1 missed** at one relay, for three blocks |
| Dense | 0.55 s | 2.95; 3.0 s | 4.5 s | 1.65 s | Held |

That relay came back on an old disk, and replayed 23 full blocks in 5.4 s on its four cores. The other five runs took 3.2 to 5.1 s for that. It had the slowest
machine, which is the likely cause but not a proven one. The manual had estimated that 30 blocks would do. It is not mended.

## With standing requests

A model that had not written the engine ran builds from 81820db to 9dc3d96, on eight relays and 15 swarm hosts of four cores.
[Performance](figures-0.4.0.md#on-separate-machines) has the figures after the mends.

| Case | Reach, % | Time-to-all, s | Broken |
|---|---|---|---|
| `typical` | **99.68**, **99.26**, **99.59**, **99.88** | 12.4, 9.5, 12.2, 8.6 | **P2** |
| The same, release 0.1.0; 0.2.0 | 100, 100; 99.86 | 2.9, 3.0; 18.4 | None; P2 |
| Half of the clients 0.2.0; all of them 0.1.0 | 99.23; 98.24 | 15.8; 22.1 | **P2** |
| A block every 2.4 s; the same, 0.1.0 | **93.49**; 99.36 | 22.2; 7.9 | **P2**; P2 |
| A block every 4 s | 99.99, 99.99, 100 | 7.0, 7.0, 3.8 | **P2** for one client, **P2** for two, none |
| A tenth of the clients; blocks enter by a relay whose port is a tenth of its `uplink_mbit` | **3.2**, **1.7**, **7.8** | 21, 31, 20 | **P1** (7 to 10 s), **P2**, **P3**, **P8** |

These relays sent a client 291 to 335 KB for each block, where 0.1.0's send 244. Two runs with neighbours gave no figure, since some hosts' clients were not admitted in time,
and one with both releases' clients was void.

- Nothing collapsed, but neither did 0.2.0 on these links, so the runs say little about that.
- 0.1.0 still reaches more clients in `typical`. With the same 0.1.0 clients, changing only the relays lost 1.8 points of reach, so the cause is in the relays.
  Each late block's first late client had no mempool. Late clients ended about 3 s after the next block, which suggests that they waited behind it. Two relays
  sent 0.83 Gbit/s while the others sent 1.4. [The order of juniors](juniors.md) was the cause.
- A relay whose port is a tenth of what it believes was not found. [Tallies](loss-feedback.md#a-port-far-slower-than-believed) mended that.
- 0.1.0's lab mines other blocks from the same seed, so its clients cannot share a crowd with a newer lab's. That voided one run.

Four runs of the slow entry were set aside, in which every promise held and the worst block took 0.7 to 1.6 s. I had not capped the port: `relay_port_mbit` acts only
inside `tessera-lab run`.

## The fault check on 6669cf5

**P2 and P7 were missed in both runs, by up to 1.0 s, and P1 in one, by 0.14 s.** Each miss came with a block of wholly unseen transactions that entered by
a port of a tenth of its `uplink_mbit`. P3 to P6 and P8 held, and every client ended on the best tip. No miss is mended.

| Miss | Run | Late | Longest wait |
|---|---|---|---|
| P1: such a block, under flood, with one relay down | Mixed | 5 relays | 2.14 s |
| P2 and P7: the same block | Mixed | 79 clients | 5.8 s |
| P2 and P7: such a block, under flood, with one relay paused on its way | Slow entry | 106 clients | 5.6 s |
| P2: three blocks that waited out a power cut of all eight relays, one of them such a block | Mixed | 28 deliveries; those examined had no mempool | 6.0 s |

The first peer had such a block 1.9 and 1.6 s after the slow relay, whose port can send seven copies in 0.9 s. The cause was not traced. The clients
then need 17 Gbit, which is over 2 s of all the other ports. Unseen blocks that entered elsewhere reached everyone in 4.0 to 4.8 s, so these ports leave little room.
A trial run on an earlier build, with fewer cores, had the same miss: 57 clients and 5.8 s, with 1.92 s on the mesh.

A model that wrote none of the product wrote the harness and a second checker. Eight relays (4 cores, gate loaded, `uplink_mbit` 1,000), seven swarm hosts (8 cores), the pools
and the flood each had a virtual machine. They stood at three sites, 70 to 200 ms apart with 0.2% loss and an MTU of 1,500. Relay 0's port carried 100 Mbit/s each way.
Of 1,400 nodes 420 served, and 70 could reach no relay but number 7. Five of the 35 pools could reach none but relay 0. A 1.5 MB block came every 3 s, and one in ten was wholly unseen.
The flood was 70,000 datagrams a second in all, from one address: hellos, forged messages and garbage, at client and mesh ports. Fault times and clock offsets (30 ms at most) were measured, and the offsets taken out.

| | Mixed, seed 9101 | Slow entry, seed 9102 |
|---|---|---|
| Blocks | 46 valid, of which 4 were rivals; 4 invalid. A third were mined by relay 0's pools. | 27 valid, of which 3 were rivals; 2 invalid. All 24 of the chain were mined by those pools. |
| Faults | SIGKILL; two pauses; a power cut; an emptied disk at relay 7; a split of three against five, and a one-way split; a power cut of all eight for 7 s | SIGKILL; a pause of relay 7 for 12 s; a split of four against four; a power cut of relay 0; an emptied disk |
| Flood | 84 s, at two relays and then all | 54 s, at three |
| P1 (2 s) | **2.14 s**; 1.03 s for other blocks | 1.89 s |
| P2, P7 (5 s) | **6.0 s** | **5.6 s** |
| P3 | 46 of 46 saved, and on every disk; no crash lost a held block | 27 of 27, likewise |
| P4 | Held in 19,978 announcements | Held in 13,839 |
| P5 | Held | Held |
| P6 | Held in 59,546 moves | Held in 34,440 |
| P8: `stale` (5 s), `fresh` (6 s) | 3.4, 5.9 s | 3.1, 1.2 s |

Waits and counts are those of `tessera-lab check`, but for `fresh`. The second checker found the same promises missed for the same blocks, with waits within 0.13 s. It was shown nine spoiled copies of the
first record, covering P1 to P8, and reported each. One swarm host lagged by 0.7 s in the mixed run, so the lab puts the P1 miss within its own lag; but those times come from the relays' traces. Other hosts lagged by under 0.1 s.

Not checked: lying relays, rogue neighbours, hijacks, one-way paths, hidden addresses, spoofed floods, crowds and newcomers, restarts of clients, stepped clocks, and full, old or damaged disks.
The second checker does not judge `isolated`, and takes the clients' word that a block's bytes were right.
