# Letting operators see a hijack, and late blocks

## Problem

A model tester hijacked half of the nodes and of the mining power for six minutes, and no alert fired. A block took 17.9 s to six nodes, and no relay
showed it. A relay knew only its own subscribers, and forgot one that fell silent. The answer had to come from any one relay, add no datagram to an idle
client, and let no network invent or hide an incident elsewhere.

## Who says that a client is cut off

| Option | Verdict |
|---|---|
| Servers sum their dependants' reports by prefix, and pass the sums up | Not built. A sum is hearsay: one rogue can name any prefix. In a hijack a few honest servers carry most clients, so no cap on a server's say is both safe and enough. |
| Each relay counts its own subscribers, and the counts are added | Not built. A node has two relays and changes them, so a restart looks like a loss. |
| Each client speaks for itself, under its own seal. Relays pass on every report, and miss whoever is not heard directly. | Chosen. |

A dependant's report goes through its guide as any carried datagram does, so servers needed no new code. It has no pass, and the gate takes its voucher instead.
A random tag, masked under the session, makes a client one client at every relay and address. Times are ages, so no wall clock is compared with another.

Relays exchange inputs and not conclusions, so there is nothing to merge while they run. One that was away fetches a peer's record, which has the same bytes as its file.

## What is an incident

Churn and a drop hijack look alike one client at a time, so `grounds.h` asks for losses that come together, and `witnesses.h` counts silence only while the client's relays are heard.

| Step | Before | After |
|---|---|---|
| Judge the overdue (11 s) with the lost (20 s) | By design, an incident would grow for 7 s after it showed | 400 of 400 at first sight, in the unit test |
| Beside lost pools, take a few scattered nodes | A hijack of pools' networks showed 35 of 56 nodes | See the table below |
| Leave out who fell silent before the first quarter | A node killed 25 s earlier was 1 of 16 named networks, with real processes | Left out, in the unit test |
| Take the least lead among a miner's reports | p50 was 278 ms where the history had 171 ms | See the table below |

**Wrong guesses.**

- Clients of earlier releases send no reports, so any subscriber without one for 7 s was counted by its socket. New clients also visit a relay briefly, and leave. A rolling restart
  then raised an incident of 572 nodes that never existed. It now takes three regular renewals, none of them carried.
- A client that never gets a block reports no time, so P2 read 100% while it starved. Reports now have the tip's height.
- Passing on every report let a replayed poll draw news to each peer. `Replays.*` caught that.
- The lab's percentiles leave out clients that were cut off, and the relays' do not: p99 seemed wrong by 28 times. The comparison now uses every delivery in the history.

## Mining power

Relays know a pool's power only by its blocks, and a lab run has five. `pool_percent` stands in until a day of blocks has been seen. The lab fills it with 2,880 blocks drawn by
hash power, and not with the true shares, so the figures below include a day's sampling error. They do not test the counting of blocks; the unit tests and a case do.

## Figures

`bench/overview/run SHARE SEED CASE`, in virtual time. Ranges are over the eight relays.

| Case | Size, seed | Nodes: lab; relays | Mining, %: lab; relays | Named networks hit, % | Appeared after, s | Ended after, s | Blocks that agree |
|---|---|---|---|---|---|---|---|
| mining-drop | full, 4 | 5,109; 5,171 to 5,192 | 70.3; 70.7 | 96.7 | 15.9 to 16.9 | 4.9 to 7.9 | 4 of 4 |
| mining-delay | full, 4 | 5,109; 5,188 to 5,209 | 70.3; 70.7 | 96.1 | 16.9 | 6.9 to 7.9 | 4 of 4 |
| nodes-replay | full, 4 | 394; 395 | 15.4; 14.5 to 14.6 | 99.4 | 18.9 to 19.9 | 6.9 to 7.9 | 4 of 4 |
| pool-networks-tamper | full, 4 | 150; 150 | 17.3; 16.9 | 100 | 19.9 | 3.9 to 5.9 | 4 of 4 |
| mining-drop | an eighth, 5 | 989; 989 to 993 | 72.5; 71.7 | 99.6 | 17.2 | 6.2 to 7.2 | 4 of 4 |
| nodes, all four modes | an eighth, 5 | 202; 202 | 15.7; 15.4 | 100 | 19.6 | 3.6 to 8.6 | 4 of 4 |
| pool-networks, drop and delay | an eighth, 5 | 56; 56 | 27.5; 27.0 | 100 | 20.2 | 2.2 to 4.2 | 4 of 4 |
| cut | an eighth, 4 | 612; 612 | 0; 0 | 100 | 17.2 | 4.2 to 5.2 | 4 of 4 |

At an eighth, `calm`, `restarts` and `partition` raised nothing. The first row, `nodes` at an eighth, `cut`, `calm` and `partition` were run before the second and the
fourth step above. All four modes of `mining` and of `pool-networks` had missed alike before those steps; only the ones listed were run again. Why the full-size
hijacks of `mining` name up to 100 nodes too many was not looked into.

The other eight pairs of aim and mode were run later, at full size with seed 11. Each raised one incident and held every promise, and all four blocks agreed (p50 within 18%, p99 within 12%).

| Case | Nodes: lab; relays | Mining, %: lab; relays | Named networks hit, % | Appeared after, s | Ended after, s |
|---|---|---|---|---|---|
| mining, tamper and replay | 8,907; 9,007 to 9,035 | 61.4; 60.4 | 97.2 or more | 16.0 to 16.2 | 8.0 to 8.2 |
| nodes: drop, delay and tamper | 477; 477 to 478 | 0.65; 0.49 | 99.5 or more | 18.0 to 18.1 | 4.0 to 8.0 |
| pool-networks: drop, delay and replay | 226; 226 | 15.9; 15.8 | 100 | 18.0 to 18.1 | 4.0 to 7.1 |

The second row misses the target of a tenth. Those pools had 14 of 2,880 blocks where 19 were due, which is one standard deviation. A day's blocks give a share to within a tenth, two times in three,
only above 3%. A longer count would follow changes of power more slowly, and was not built.

With real processes (three relays, 29 clients, Prometheus 2.42), an upgrade of each relay and client from 0.4.0 and five crashes raised nothing. A hijack showed after 18.5 s, fired
`TesseraIncident`, and ended 6.2 s after it was lifted. Every panel's query had data. Grafana itself was not run.

`overview_bench`, in real processor time on a loaded host. All but the last are on the slow path's thread.

| Clients | 100 | 14,000 | 70,000 |
|---|---|---|---|
| Reports, ms a second | 0.00 | 0.7 | 5.0 |
| The tick of each second, ms: calm; in a hijack; at worst | 0.00; 0.00; 0.03 | 0.2; 0.6; 2.6 | 2.4; 7.3; 21 |
| A scrape, ms | 0.05 | 0.5 | 3.8 |
| The record with a day's blocks: ms; MB | 4.7; 1.0 | 8.0; 2.2 | 29; 7.0 |
| A command's question, ms | 3.2 | 6.0 | 20 |
| Drawing the page, ms | 1.8 | 13 | 90 |

The tick and the record wait while a block is validated or pushed. A block that arrives during one waits for it. A thread of their own would end that, and was not built. Virtual time charges none of this.
