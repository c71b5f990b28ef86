# One queue and one lease for uploads

The lease remains, but its own queue has since been replaced by the one that serves all [standing requests](standing-requests.md).

## The problem

The rules of [uplink.md](uplink.md) had grown one for each failed story: a turn for each block, a leader among
turns, overtaking, starvation, hedges, and three dispatchers that did not know of each other. They still failed
in three ways.

| Case | Cause |
|---|---|
| One of two paths loses only large datagrams | Once a relay had answered, offers went only down the path that was best for polls. |
| Seed 28054907 | A node on a fast link gave one far relay the turn, and refused the others while its uplink idled. That relay died after 1.2 s. |
| Seed 28077214 | A new client lost a welcome and a poll reply at 290 ms. It held a valid pass, but waited for a poll before it offered. |

And `submit` paid a round trip for each block.

## The rule

`uploads.h` states it. One path holds a lease for the whole uplink, whatever the block. Everything else waits in
one queue, which is told of every datagram that the client sends.

| | 0.1.0 | Now |
|---|---|---|
| Named constants in uploads and submission | 27 | 17 |
| Queues | 2, and 1 for each submission | 1 |
| Lines: sharing the uplink (`uploads.*`, now with `upload_queue.*`) | 377 | 515 |
| Lines: submissions (now with `submitter.*` and the takers) | 349 | 690 |

So there are fewer rules and constants, but more lines, which was not the aim. The new code also does more:
takers that come and go, neighbours that are not believed, and runs of blocks. About 60 lines came from
`client.cpp`, and the queue no longer borrows the relay's dispatcher.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| Pace the holder too, to the measured rate | One low measure would limit a large upload for two minutes. |
| A lease that is lost for good at the first timeout | One lost request at 90% would start the upload again elsewhere. So a path that is ahead takes it back. |
| Spare time for everyone on any uplink | At 1 Mbit/s a sample and one of the holder's replies together overflow the line's queue. |
| The holder paces itself; the others get spare time on a wide uplink, and samples on any other | Chosen. |

## Wrong guesses

- That samples could go in order of arrival. Two near relays that swallowed them asked more often, and the far good
  one got the lease after 1.7 s at 1 Mbit/s. The path that has lost least now goes first.
- That a new holder needs 0.4 s of grace. A trickling path used it, and a 5 Mbit/s pool was late. It gets one timeout.
- That a push may fill half of any uplink's queue, and that a holder's request should cut its push short. With
  the second, the relay's own pacing and the repeated offers overflowed 1 Mbit/s. A push now ends first, and only a
  wide uplink, which is measured roughly, is pushed ahead of its rate.
- That feeding one relay a deep branch is as good as feeding all. A peer that held the branch's top 100 blocks in
  quarantine then fetched the rest one at a time. Blocks above the one wanted no longer count against it.

## Runs of blocks

A child follows its parent to the holder, pushed whole if that takes under 0.2 s, and otherwise only offered. A
node measures its uplink for this. Three things held 200 blocks of 3 KB at 1 Mbit/s under 42% of the link in the
simulator: a pool that had just started pushed them all blindly; unpaced offers overflowed the queue and lost the
probe; and a request for a lost piece waited behind the pushes for ever. They were mended together, so their
shares are not known.

`bench/submit/run`, at a round trip of 200 ms, from the program's start to the last receipt. Each is one run, on a
machine with three times as many busy threads as cores.

| Load | 0.1.0, on a shorter run: node, pool | Now: node, pool |
|---|---|---|
| 400 of 2 KB, 1 Mbit/s | | 57%, 56% |
| 800 of 10 KB, 10 Mbit/s | 3%, 3% | 65%, 66% |
| 10 of 1.5 MB, 20 Mbit/s | 29%, 35% | 73%, 76% |
| 200 of 100 KB, 50 Mbit/s | | 40%, 37% |
| 500 of 100 KB, 50 Mbit/s | | 26%, not finished in the time allowed |
| 12 of 1.5 MB, 100 Mbit/s | | 40%, 46% |
| 40 of 1.5 MB, 100 Mbit/s | | 19%, 15% |

In the simulator, where validation is nearly free, 200 of 100 KB at 50 Mbit/s reach 57% and 56%, and 20 of 1.5 MB at
100 Mbit/s 58% and 56%. About 1.5 s of each run is admission, the probe and the last receipts.

The guess was that the relays validated too slowly. It was wrong: idle cores also gave 35% and 34% for the last row.
Blocks that were pushed whole counted against no window. After some loss the relay was collecting all that it takes
from one offerer, and dropped the later pushes, 20,000 datagrams at one relay; those acknowledged nothing, so the
lease moved. Now all that is on its way counts against two round trips and 0.2 s of the uplink, and the row is 59% and
68%. On a loaded machine one of two runs at 50 Mbit/s gave a node 39%; that was not traced. Empty blocks got 8% and 16% of 2 Mbit/s, before small ones were spared their second offer. They would need
`BlockSlice` toward the relay, which was not built.

## Thin uplinks

`scenarios/edges/uplinks.toml`, an unseen block to the first relay, both builds at once, in ms:

| Uplink | 0.1.0 | With a first push of 0.2 s |
|---|---|---|
| 5 Mbit/s | 2,701, 2,701, 2,701 | 2,689, 2,697, 2,694 |
| 20 Mbit/s | 745, 736, 737 | 784, 808, 817 |
| Sent ahead: 5; 20 Mbit/s | 74, 75, 74; 48, 40, 41 | 73, 73, 73; 40, 40, 40 |

That was 5 to 11% slower at 20 Mbit/s, so below 80 Mbit/s the first push is 118 KB at most again, as in 0.1.0. Three
runs after that, without priority on the overloaded machine, gave 749, 796 and 2,628 ms. They settle nothing.

A lease was once lent to the path that got the first push. With two relays that swallow uploads, a 1 Mbit/s pool then
spent 1.7 s on them. Without the loan, 40 simulated draws each at 5, 20 and 200 Mbit/s kept their medians to 5 ms.
