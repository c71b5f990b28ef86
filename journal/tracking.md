# Header sync, and one table of blocks and holders

A rival's low haste and short patience have since been replaced by [standing requests](standing-requests.md).

## Problem

One class did three jobs, and each retried in its own way: header scans (a timeout, 50 ms within a
reply, 250 ms to give way, 2.5 s after four fruitless scans), descriptions (a timeout plus 100 ms a try,
in turn, with the first choice asked again) and second opinions (0.7 s, doubling four times, the first
two skipped if two relays agreed). Holders were bits of a 64-bit word, so a neighbour could not be one.
Asking in turn also cannot work with 40 neighbours: 39 silent ones would cost 39 timeouts.

## What was built

| Part | Job |
|---|---|
| `Retry` | The one rule: wait as long as the question has been open, between the path's timeout and a limit |
| `HeaderReader` | Pages in order, with several replies in flight |
| `HeaderSync` | Connects signed holdings, and rations side headers |
| `BlockTable` | Whom to ask about which block. It sends nothing, so a model can be run against it. |
| `Tracker` | Joins them to the fetcher |

The table is compared with a naive model, decision for decision, on 2,000 random scripts in the unit
tests and by `block_table_fuzz`.

| | Before | After |
|---|---|---|
| Tuned numbers for whom to ask and when | 17 | 8 |
| Tuned numbers for what is new (ration, pipelining, window, cache depth) | 0 | 8 |
| Lines, with comments | 488 | 1,204 |

The first row counts named constants and bare numbers alike. Before: 32, 24 MB, 512, 700 ms twice, 4
doublings, 2 skipped, 250 ms, 4 scans, 24 pages, 5/4, 2 slacks, 10 retries, depth times 8, 50 ms, 4
times 100 ms, 2 denials a relay. After: 700 ms, 10 s, 32, 24 MB, 512, widening by 3, depth times 8, a
third of the limit between first reads. **The code grew.** The retry policy is smaller, but rations,
neighbours, pipelined reads and the order of downloads did not exist.

## Options

- **Rounds that double** in width and in wait took 2.7 s (by arithmetic; the test's limit of 2.5 s
  failed) to find the one honest neighbour behind 40 silent ones. Tripling passes.
- **A timer for each cell** was designed and not built: one for each row is enough if answers only
  order the holders, and none is ever excluded. That also ends the case "all have spoken; start afresh".
- **A ration by time** is no bound. It is earned by the chain's growth, and a new neighbour inherits
  what departed ones spent. With 100,000 siblings the tree now stops at 2,048 more entries. Siblings
  were quadratic through a linked list for each height, walked on every insert and every page.

## Catching up

`catch_up_bench`, 200 ms, 20 Mbit/s. The share of the link that is block bytes, start-up included. The
runs of the first rows were shorter (4 to 10 s of link time, against 15 s), which costs them up to 12 points.

| Change, each on top of the last | Client, 2 KB | Client, 20 KB | Relay, 2 KB |
|---|---|---|---|
| 32 blocks at once (arithmetic: three round trips each, two for a relay) | 4% | at most 43% | 6% |
| A window that follows the link; old blocks asked of the store at once | | 35% | |
| A download of an old block starts from the last known queue, not at 255 KB in flight | 29% | 69% | 16% |
| Header pages measure the link; the window is 2.25 round trips, not 3 | 37% | 81% | |
| The quarantine takes 341 blocks ahead, not 85 | | | 39% |
| Descriptions and framing are charged to the link's pacer | 62% | | |

The wrong guess was that the window alone would do. Replies under four datagrams never measure a link, so
a 20 Mbit/s line was driven at the assumed 50 and lost half of all data. Measured, it still overflowed,
since a 2 KB block brings 640 bytes that the pacer did not count, and the window swung between full and
32 every three seconds.

## Whole small blocks

That left empty blocks at 6 to 8%, and a relay at 39% with 2 KB blocks at 2 Mbit/s. An empty block of 175 bytes
needs 88 on the wire for its header, read first, and 140 for its hash and the rest, so the roofline is 77%; with a
description, a status and a datagram of its own it is under 25%. `AskBlocks` answers with such blocks themselves.

| Change, each on top of the last; 20 Mbit/s | Client, empty | Client, 2 KB | Relay, 2 KB |
|---|---|---|---|
| Before | 8% | 55% | 55% |
| Whole blocks, held back by a window of one timeout | 20% | 41% | 34% |
| Questions paced by the link, and slices that measure it | 19% | 69% | 81% |
| Header reads paced too, and every gap asked for at once | 55% | 83% | 85% |

The window alone was a wrong guess: the timeout grows with the queue that the window makes. In the third row blocks
came at the link's rate, and 20 s of 26 went on headers, where an overflow lost many replies and each took a round
trip to mend. The relay's 39% was a link that was never measured: a reply that lost its end ran on into the next.
Letting the second question be for whole blocks too took a relay at 1% loss from 39% to 52%, and asking only in
batches took it back to 44%; batches spare a pass over the table for each block.

That left a relay with empty blocks, or with 2 KB ones and loss, which [backlog.md](backlog.md) takes up. It
looked 341 blocks ahead, so each loss stopped it, and half of 20 Mbit/s would be 7,100 syncs a second. Its 13% at
2 Mbit/s is not explained; a shorter run got 31%, and lost most time while headers and slices shared the line.
Limiting heartbeats to 50 a second did not help it.

## Silence

Each open question had its own backoff, but nothing bounded their sum: with no answers, every block in the window
was asked of every holder each 0.7 s. All questions now leave through `Questions`, where holders that have let one
time out share four datagrams a second.

A token bucket that callers try was dropped on paper: whoever comes first in the pass takes every token. Spacing each
holder by the number of silent ones is fair, but sends in bursts with 2 s of nothing between. So one question of each
type waits for each holder, and the holder that was asked longest ago goes next.

## A window for each holder

A relay that listed 1,100 siblings of a recent block, described them and served none, filled the 32 places of the
window. A client that then missed five blocks still lacked four after 40 s. With a window for each holder it has
them as soon as its line is back.

| Option | Result |
|---|---|
| A row belongs to the holder that named it first, or to the least loaded one | On paper: the liar names the true blocks too, and buries them. |
| A list of rows for each holder | Not built: 48 bytes for each holder and block, in a catch-up of any length. |
| A window for each relay that signed | Not built: a neighbour passes on one copy of equal holdings, which may be the liar's. |
| One list, with each row's sponsors; a block needs room in one window | Kept. The best chain has a window too, since an honest neighbour passes the liar's siblings on. |

Windows alone left 89 downloads running where 45 were expected: each page of siblings sorted in below running ones
and pushed them out of the window. So a holder's word also starts at most 32 downloads of side blocks.

## A fork at once

Reading began at the unknown parent and went 8 and then 64 deeper, so a fork of 20 took three round trips. It now
begins 25 deep where a fork is evident, and then covers the fork window. One simulated client, 100 ms from eight
relays; questions, datagrams of headers and descriptions, and the time from the last submission to the last block:

| Change, each on top of the last | 20 blocks at once | One every 20 ms | One every 100 ms |
|---|---|---|---|
| Before | 9, 30, 615 ms | 17, 48, 455 ms | 48, 71, 80 ms |
| 25 deep, then four times deeper | 4, 24, 415 ms | 10, 34, 355 ms | 43, 91, 165 ms |
| Only down to a side branch that is growing; one holder is asked about a new side block | 4, 24, 415 ms | 9, 27, 355 ms | 35, 57, 265 ms |

A client's polls find a growing branch at a different end at each relay, so side blocks also wait one timeout while any
holder's headers are being read. The last column got slower at its end, which was not traced. A question with a locator would need no guess of the
depth, but released relays and neighbours would not answer it, so the guessing would have to stay beside it.

## A rival behind the tip

The order on a client's own link is not enough: whoever has the tip then asks for the rival, and those
requests queue at the relay beside other clients' requests for the tip. A rival is therefore asked for
with the lowest haste and a patience of 80 ms, so a relay takes it only when its queue is nearly empty.
That needs no new message.

Whole blocks for 1,435 clients on eight 1 Gbit/s ports, two rivals 50 ms apart, three seeds by turns, on a
busy machine. Seconds until the last client has:

| | A lone block | One of the rivals | Both |
|---|---|---|---|
| The order on the link alone | 2.91, 2.92, 2.93 | 4.76, 4.78, 4.91 | 5.08, 5.18, 5.25 |
| Yielding, except on slow links | 2.80, 2.88, 2.80 | 3.79, 3.91, 3.88 | 5.12, 5.14, 5.19 |
| Yielding, unless the link needs over 1.25 s (run alone, afterwards) | 2.93, 2.91, 2.88 | 3.20, 3.26, 3.26 | 5.21, 5.30, 5.35 |

Sparing every slow link was a wrong guess: home lines finish the tip first, and then took the rival ahead
of everyone. Two whole blocks for everyone still miss P2; the ports need 4.6 s for the bytes alone.

## Denials during a resync

In seed 72300397 of `--neighbours` the only relay lost a branch of 106 blocks to disk damage. It restarted, and in the moment
before its clients' polls showed it silent, it denied blocks over 100 below the tip. A client gave those up for good. The
relay regained them 1.5 s later, and the client said fresh with a gap in its chain.

A relay that is not advertising now describes what it holds and says nothing of the rest to a client. The client cannot apply
this rule itself, since the denial came before the poll. Not solved: a relay that loses old blocks, advertises a lower tip
and only later regains them still leaves a gap, which the client reports.
