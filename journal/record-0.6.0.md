# The record of 0.6.0

A model tester that wrote none of the programs listed their promises, recorded what clients sent and were told while machines failed under
load, and checked the record against that list. The tool is [the soak](../tests/soak/README.md). All times are real.

The seeds were committed beforehand: `tests/soak/all` from 6001 on 8bd32a72, and from 6021 on a360bf95, after the last fix. The older
release was 8be38202. No run was set aside or made again. Each 14 take 15 minutes, three at a time on four cores, and the machine's other cores ran CI.

**The 28 runs show no lost data, and no wrong block, tip, `saved`, safe height or template.** Four missed deadlines, and in five more a client
was only `stale` for a moment: see [what broke](#what-broke).

## What is promised

[`rules.py`](../tests/soak/checker/rules.py) has 67 rules. [The record of 0.5.0](record-0.5.0.md#what-is-promised) lists the promises
P1 to P8, and the older ones of the manual. These are new:

| Source | Promise | Checked by |
|---|---|---|
| `exchanges.md` | A block is safe only 3 s after it came, once most of the mining power has been heard since, while the client is `fresh`, and not above a close rival's fork. A hold is told, and ends. | `RISK_*` |
| `exchanges.md` | A reader of `--api` that keeps only its top block misses none, through its own absences and the client's restarts. `/block` gives the true bytes. | `API_*` |
| `clients.md` | After a kill the ordered stream repeats one line into a file, and at most 1,024 and the last burst into a pipe. | `CLIENTS_SEQ` |
| `bridge.md` | An instant template has no mined transaction and no child without its parent. Its reward and its commitment are right. | `BRIDGE_FILLING`, `BRIDGE_TEMPLATE` |
| `clients.md`, `promises.md` | A directory belongs to one process. A new outside port excuses nothing, and a dead NAT entry cuts nobody off. | `SECOND`, `P2_*`, `P8_*` |
| `own-ledger.md` | P3 and P5 hold with external validators, although a block is written while it is judged. | `P3_*`, `P5_*` |
| `CHANGELOG.md` | Stored data and clients of 8be38202 keep working. | The `upgrade` run |
| `pools.md`, `bridge.md` | Behind two bridges a pool loses no block and has work in 2 s. A spare can lend, and only for the node's password. | [A trial](#trials-beside-the-soak) |
| `volunteers.md` | A volunteer keeps its daily budget, also through restarts. | A trial |
| `operating.md`, `monitoring.md` | A signed move reaches clients that have lost every relay. `paths` names a lost prefix. | Only their authors' cases |

### Is P8 weaker than in 8be38202?

Nothing that 8be38202 kept is given up. The words ask less in three places:

| Change | Effect |
|---|---|
| The 8 s count from the last echo. | For a clean cut that is no later. But a relay that gets an echo every 2 s over a very lossy link now counts as hearing. 8be38202 listed that as a breach, [relay-413](bugs/relay-413-stray-heartbeats.md). The next row covers the client instead, "however much their links lose". |
| "As it does" | A client that has the block need not stop being `fresh`. The row on `fresh` gains the same case. |
| "Just half of the roster" | Four of eight are most of a relay's peers, and a relay that hears none of them is excused. 8be38202 had that among the cases where no answer is right. |

Three statements of the manual are weaker, as the changelog says: the repeats into a pipe, a call's wait of 5 s for 4, and ZeroMQ's thinned bursts.

## What was checked

| What | On 8bd32a72 | On a360bf95 |
|---|---|---|
| Blocks; invalid ones; side blocks | 5,394; 245; 1,046 | 5,478; 248; 1,181 |
| Kills, stops, pauses and full disks: of relays; fronts; clients | 273; 44; 1,060 | 275; 38; 1,036 |
| Power cuts among those: of relays; clients | 133; 313 | 138; 266 |
| Full disks; second programs; upgrades | 11; 37; 23 | 13; 37; 23 |
| Cuts; spells of throttling; of altered data; changes of port | 202; 24; 13; 25 | 208; 24; 14; 25 |
| Submissions; blocks said to be saved | 2,637; 4,005 | 2,734; 4,076 |
| Blocks due at a relay | 19,969 | 20,667 |
| Blocks due at a client: by a path; a server; TCP | 32,691; 3,801; 3,424 | 33,192; 4,976; 3,622 |
| Held blocks sought after a crash: at relays; at clients | 36,043; 24,211 | 34,036; 26,449 |
| Blocks read back from relays | 18,979 | 19,338 |
| Announcements; tips; ordered lines | 18,068; 28,360; 26,864 | 18,182; 28,477; 29,375 |
| Streams of the API; their ordered lines | 743; 10,998 | 740; 11,040 |
| `risk` lines; those that hold for a rival; for dark mining | 8,107; 2,186; 128 | 8,649; 2,603; 106 |
| Templates; instant ones; those with transactions | 4,109; 1,841; 1,429 | 4,219; 1,843; 1,336 |
| Seconds in which a client had to be `fresh`; `stale`; not `fresh` for isolation; holding | 19,860; 678; 86; 61 | 19,320; 694; 307; 69 |

## What broke

| Seed | Rule | What happened | Known |
|---|---|---|---|
| 6003 | `P2_TIP` | Every relay's path to a server was throttled, and its two neighbours altered data by turns. One of three rivals of 1.6 MB took 17 s, although one neighbour was sound for 6 s of those. The server said `stale`. | Probably [deadline-4005](bugs/deadline-4005-throttled-relay-after-lies.md). |
| 6023 | `P2_BLOCK` | In the same kind of run, a side block came 0.5 s late by a server. | Not traced |
| 6027 | `P2_*`, and with them `P8_FRESH`, `CLIENTS_ROUTE`, `BRIDGE_NODE_LAGS`, `BRIDGE_CALL_OFF` | Nine blocks of 1.6 MB came in 8 s, for 30 clients. Tips were up to 0.8 s late and side blocks up to 6.6 s. A pool kept an instant template for 5.8 s, though its node had validated the parent after 2.6. | The deadlines are for a handful of blocks. The cores were probably full, which was not measured. |
| 6028 | `P4_OVERDUE` | In the same seconds, a relay that had over 30 blocks to replay through its validator was 1.7 s late. | The deadlines exclude the validator's time. |
| 6002, 6010, 6021, 6030, 6034 | `P8_FRESH` | Within 12 s of a relay's death, some clients were `stale` for about 0.1 s while a new block came. In a run of 700 blocks one was so 19 times in 3 s. | P8 allows it, since they lacked the block. Rule 3 of `freshness.h` would explain it. In a trial 8be38202 did it as often. |
| 6010, 6027, 6030 | `P8_FRESH` | Clients with `--ordered`, two of them of 8be38202, were `stale` for up to 0.6 s. | Probably as below |

A client with `--ordered` can be `stale` for up to 0.9 s in a reorganisation, which P8 allows. Its stream goes back to the fork before the new
branch has come, and `UserStatus::judge` compares that with the tip of 3.5 s before. This is from reading the code. It may also be the unexplained
`stale` of seed 4219 in 0.5.0.

## What earlier runs found

There were 22 runs on earlier commits, some beside builds, and three with a second recorder and checker, which is outside the project. That one
adds pruning, snapshots, damaged disks, floods and changes of key.

| Promise | What happened | Now |
|---|---|---|
| P1 | On a wide uplink with three of four relays behind policers, 1.5 MB took up to 3.8 s, where 8be38202 took 1.3 s at most. With all four and a sound neighbour, it was 6 to 11 s. | Mended, as deadline-4000: 0.9 to 1.3 s in 14 of 14. |
| P1 | On 6 Mbit/s, with three relays policed to 1.3, it took 11 and 13 s. 8be38202 took 12. | Open, as deadline-4003 |
| `monitoring.md` | A `fresh` pool behind `--proxy` counted as dark, so every exchange held for good. | [Mended](bugs/operator-4500-pool-without-a-path-is-dark.md), also for restarts, a dead relay and both address families |
| `monitoring.md` | Such a pool is dark 20 s after a clean stop, and not ten minutes. Exchanges only hold sooner. | Mended by c8bcca9b. The same trial then passed, with both address families. |

The mend of deadline-4000 has a cost. On an uplink that has just fallen to 20 Mbit/s, ten uploads took 1.6 to 3.2 s, and three of them missed P1. Before
it they took 1.1 to 1.8 s, and in 8be38202 2.3 to 3.4 s. One of five nodes on a steady 20 Mbit/s took 2 s instead of 1.

Those runs also missed deadlines that were not taken for bugs: behind bursts of 250 to 700 blocks, at an emptied relay with a slow validator, by
0.4 s over TCP, and while the cores were overloaded. In one such run clients seemed `fresh` for 3 s too long. The lines' own times showed, for the one that was examined,
that the recorder had read them 9 s late.

## Trials beside the soak

Each is a script outside the project, run on the commit of its time.

| What | Result |
|---|---|
| Two bridges behind `haproxy.cfg`, killed, stopped or frozen 57 times during 355 blocks | No block was lost, no tip or template fell, and work came within 0.5 s. |
| An idle bridge whose node fails, hangs, delays or garbles its templates | Its node got every block. It lent only after a sound template, also from a second node, and never across a halving or for a wrong or withdrawn password. |
| A volunteer with 40 MB a day, killed 12 times | It sent 37 MB, and 36 with no kills. |
| Pools whose last block was an unjudged loser, an orphan or invalid | None counted as dark in 100 s. |
| An idle pool key and no `pool_percent` | The safe height goes on after an upgrade, a kill of all relays, and their emptying in turn. With two of three emptied at once it holds, as the manual says. |
| A barely heard relay alone has a block (relay-3201) | The client was `stale` in 3.9 to 5.0 s, 16 times of 16. Before the mend it stayed `fresh` for all 9 s, 8 times of 8. |
| Clients 12,000 blocks behind, at 1 to 20 Mbit/s and up to 20% loss | Each got every block. |

## Can the checker fail?

- `plant.py` plants a fault for each rule in a copy of the records of 6004 and 6024. Each of the 67 rules found its own in both.
- Every power cut took back a write that the recorder had just made.
- It found the first and the third of the bugs above by itself.

Three rules were corrected where they demanded more than the manual. A `risk` line may come just before its tip's line, and only its height is
held against a rival. A block that is fetched again for a reader of the API has a second `block` line.

## What is not covered

- Floods, herds and the real size. A run has at most 8 relays and 30 clients, so P7 rests on the lab.
- Liars that hold a key. Here a relay or a server only has its data altered, so no false survey or announcement was tried against `safe_height`.
- Signed moves and rosters, `paths`, ZeroMQ, IPv6 and wrong clocks. In the soak, pruning and snapshots too.
- Real nodes and pool software. Nodes and validators are scripted, the validators judge side blocks, and no transaction conflicts with another.
- Deadlines on one-way paths, on chains of several servers, and on a thin mesh link. A dead NAT entry is given 3 s.
- Torn sectors, and a drive that reorders writes. What a relay holds comes from its own trace, and the checker verifies no signatures.
