# The record of 0.5.0

A model tester that wrote none of the programs listed their promises, recorded what clients sent and were told while machines failed under
load, and checked the record against that list. The tool is [the soak](../tests/soak/README.md). All times are real.

The programs are those of 0453b906. The seeds were committed beforehand: `tests/soak/all` from 4201 and from 4211, with 6f7cb8e as the older
release. None was set aside or run again. Three runs at a time shared a 32-core machine with CI.

**The 18 runs show no lost data, no wrong block, tip or `saved`, and no late block.** One rule broke once: a client was needlessly `stale` for 0.3 s.
Earlier runs broke P6 and P2 in ways that are [still known issues](#what-earlier-runs-found).

## What is promised

[`rules.py`](../tests/soak/checker/rules.py) has the 56 rules that check these.

| Source | Promise | Rules |
|---|---|---|
| P1 | A valid block given to a live relay is at every reachable one in 2 s, and is never rejected. A submitter gets it there in 2 s, or 5 s through servers. | `P1_*` |
| P2 | It is at every client with a path or a chain in 5 s, also in a hijack. | `P2_*` |
| P3 | Saved means that two relays have validated and synced it. A crash or a power cut loses no held block, and a lost disk is filled again. | `P3_*` |
| P4 | A relay resyncs before it advertises, and never announces less than before. | `P4_*` |
| P5 | Nothing invalid is served, announced or given to a node. | `P5_*` |
| P6 | A client's tip only gains work, also across restarts with its state. Heights and works are true. | `P6_*` |
| P7 | Admitted clients keep their deadline under a flood. | None |
| P8 | Announcements carry a signed time. A client that is cut off or lacks a block is not `fresh`, and one that lacks nothing is. | `P8_*` |
| `clients.md` | A block's file is on disk before its line. The state survives kills and power cuts. No block is skipped, hooks run for each tip, and the route and `submit`'s exit code are true. TCP serves as UDP does, and a proxy's client sends no datagram. An ordered stream fits together through any restart. | `CLIENTS_*` |
| `bridge.md` | The answers to `submitblock`, and `won` and `lost`, are true. The node gets each tip. An instant template is right, is given only while `fresh` and one block above the node, and ends in 5 s. | `BRIDGE_*` |
| `pools.md`, `neighbours.md`, `protocol.md` | A hidden address shows no key and is not exposed needlessly. `--relays-only` speaks to no client. No datagram has over 1,232 bytes. | `POOLS_*`, `NEIGHBOURS_*`, `PROTOCOL_*` |
| `fronts.md`, `operating.md` | Clients leave a failed front. An upgrade goes one relay at a time, with stored data and running clients. | All of the above |

## What was checked

| What | Count |
|---|---|
| Blocks | 7,960, of which 376 were invalid and 2,044 ended on side branches. The largest had 1.6 MB. |
| Kills, stops, pauses and drains | 457 of relays, 96 of fronts and 1,567 of clients |
| Power cuts among those | 227 of relays and 470 of clients |
| Network cuts; upgrades from 6f7cb8e | 394; 52 |
| Submissions | 1,418 by `submit`, 1,624 by `submitblock` and 612 from nodes. `saved` was said of 6,153 blocks. |
| Blocks due at a relay | 37,137 |
| Blocks due at a client | 79,486 by a path, 8,298 through a server and 7,134 by TCP |
| Pushes | 59,553 stripes from servers, and 22,980 recipes from relays |
| Held blocks sought after a crash or a power cut | 62,286 at relays, and 65,895 files at clients. Each restart counts again. |
| Blocks read back from relays | 34,137 |
| Announcements; tips; ordered lines | 32,068; 64,664; 52,028 |
| Templates | 7,425, of which 3,354 were instant |
| Seconds in which a client had to be `fresh`; `stale`; not `fresh` because its relays were isolated | 27,431; 2,976; 140 |

## What broke

| Seed | Rule | What happened | In the known issues |
|---|---|---|---|
| 4219 | `P8_FRESH` | As a reorganisation of 99 blocks came, one client said `stale` (`block_overdue`) for 0.27 s, although the branch was only 1 s old. It did lack those blocks, so P8 allows this and the rule is stricter. The cause is not known. | It was not, and now is among the limits. |

One change to the programs came after these runs: b5480f43, to the lanes. So the `lanes` run was made twice more on 3c109d92, with the seeds 4221 and 4222. No rule broke.

## What earlier runs found

About 50 runs on earlier commits found three things. The first two were repeated in a short case with a control.

| Promise | What happened | Now |
|---|---|---|
| P6 | A bridge with `--state` told tip 114, lost its power 30 ms later, and then told 113. A kill on a slow disk did the same, also in 6f7cb8e. | Mended for kills. The rest is bridge-43 in the known issues. |
| P2 | After a silent cut of 22 to 33 s, a client with `--proxy` had the tip up to 12.5 s after its way returned. It waited 30 s for one attempt to connect. | Mended. The same case gives at most 1.9 s. |
| P2 | A client by TCP whose line lost 20% each way got 1.6 MB after 14 s. | It is among the limits in the known issues. |

Those runs also missed deadlines that were not taken for bugs: behind backlogs of 90 blocks or more, with syncs of up to 0.3 s, and while the machine had
up to four times as much work as cores. Not all of them were examined. A client was also `stale` for 0.4 s as it lost its last relay and two servers together.

## Can the checker fail?

- `plant.py` plants a fault for each rule in a copy of the record of 4202. Each of the 56 rules found its own.
- Just before each power cut, the recorder overwrites a synced file on each disk. Every cut took that write back.
- With `--lying-disks`, where syncs do nothing, an earlier run had 54 held blocks missing at restarts, lost block files and damaged state directories.

The checker was corrected where earlier runs showed it to demand more than the manual. An ordered stream tells nothing below its first height, a power cut may
repeat many of its lines, and a repeated line may come before the first `tip`. A client with a whole rival branch lacks nothing. For 12 s after a relay falls silent, a client may be `stale` while a new
block is on its way.

## What is not covered

- Floods, herds and the real size. A run has at most 8 relays and 30 clients, so P7 rests on the lab.
- Lying relays, servers and clients, beyond invalid blocks and altered witnesses. Delay, reordering, replay, NAT, IPv6 and wrong clocks.
- Deadlines on one-way paths, on chains of several servers, and for a bridge whose only servers are ones that it has found itself. All other rules apply there.
- Pruning, snapshots, roster changes, external validators, ZeroMQ, and full or damaged disks. The nodes are scripted, and the chain never retargets.
- Torn sectors, and a drive that reorders writes. Any sync on ext4 also commits the folders' entries, so a forgotten sync of a folder can go unseen.
- What a relay holds, and when, comes from its own trace. Only the final chain is read back from outside. The checker verifies no signatures.
