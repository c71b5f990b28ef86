# Forecasts

## The problem and the roofline

A block's bytes moved only after it existed. On `world-typical` the worst block took 1,179 ms: a
client without a mempool fetches 1.5 MB behind the others' sketches, and the rest need a second round
trip.

Three relays each push to about 3,500 nodes. A recipe is 2% news (27 datagrams), 4 of repair data
and 3 notices, so a wave takes 125 ms of a 10 Gbit/s port. The farthest relay holds a block after
150 ms, which gives about 285 ms. Before the block such a port must send 350 whole forecasts and
3,150 sketches with their gaps: 835 MB, or 0.7 s of the lab's 1.5 s. Bytes come to about 320 KB for
each client and block, including the share of the lab's backlog that looks worth forecasting.

## Decisions

| Question | Chosen | Considered, not built |
|---|---|---|
| Form | Pages that never change and have the form of a block, so the cache, the download and the checks are used as they are | One forecast that is replaced: each edition would cost a whole sketch. |
| Who knows what a client holds | It reports a range of pages, and the relay writes a recipe for each distinct range. | References by byte offset need no report, but take 5 bytes a transaction and give a late client no short ids. |
| Repair data | Over the recipe, which is contiguous | Over the body, one lost datagram damages three pieces in any of seven groups. |
| How much | Four symbols. With two, at 0.5% loss, 3.5 of 6,300 clients would start over for each block (computed). | By each link's loss: a few hundred datagrams cannot tell 0.05% from 0.5%. |
| Junk | At first a pool's sole word competed only with its own, and was a debt. [Two pools' word](two-pools.md) replaced that. | Equal shares by pool would let cheap transactions pass dear ones. |
| Relay choice | A fixed lot, as wide as the wave is long, from a count that swapping does not change | Feedback on load takes seconds and can oscillate. Frankfurt and London pushed 3,400 and 3,000 recipes a block. |

## Measurements

One run each at full size, on an otherwise idle 32-core machine that also runs the whole swarm.
Reach was 100% in each. "Without" is the same build with the pools' transactions left private.

| `world-typical`, seed 3 | Without | First form | Fewer pages, no spare requests |
|---|---|---|---|
| Time-to-all, first block | 1,177 ms | 1,544 ms | 1,407 ms |
| The other seven | 1,083 to 1,179 ms | 833 to 1,449 ms | 684 to 869 ms |
| Median hosted node, those seven | 294 to 326 ms | 192 to 354 ms | 179 to 226 ms |
| Median node without a mempool, those seven | 727 to 821 ms | 234 to 681 ms | 176 to 222 ms |
| Pool delay (light: 54 ms) | 101 ms | 108 ms | 88 ms |
| Bytes for each client and block | 280 KB | 414 KB | 391 KB |
| Core-seconds: fast paths, swarm | 56, 177 | 101, 259 | 77, 225 |

The first form made a page of 512 KB every 200 ms and fetched it as urgently as a block; its host was
also busier. The later changes were not timed apart. Together they took the pages from about 65 to 37,
and the requests from 2.4 to 1.3 million. With seed 41 the first form took 1,075 ms.

The targets of 300 ms, 25 ms over light and 350 KB are missed. The swarm ran up to 159 ms late, and
only about 85% of the nodes were pushed a recipe. The tail is probably nodes that had not finished or
reported their pages when the block came: they pay round trips, and lose a page under way. The first
block is worst, probably because the backlog is still being fetched. One block of an early run, in a
quiet moment, took 258 ms.

| Other cases | Result |
|---|---|
| `world-steady` | Every promise held; worst block 3,508 ms, 303 KB, 7 million requests, swarm 580 ms late. Not compared with no forecasts. |
| `race-one-down` with 90% shared | Every promise held; 3,681 ms, and 910 KB for each client and block. No forecast takes part, so this is the gain of holding the rival back. |
| `typical`, first form | 848 ms, 307 KB |
| 143,500 clients, first form | Void: the swarm ran 6 s late. So nodes no longer follow a crowded relay. Not measured again. |

## What failed

- A page looked free because the port is idle. Its cost is the number of sends: a list, two requests
  and a report for each follower, and in the lab both ends share the cores. Next to try: push a
  page's sketch with its list, keep a page that a block interrupts, and make pages rarer when
  transactions arrive steadily.
- One run of `world-steady` hung one thread of the swarm. Reading found a way: an answer that a late
  host passed in could make a path's round trip negative, and a download then asked for zero bytes
  without end. That is mended and tested. The hang did not recur in one run, and its cause is not proven.
- A client dropped its old relay's pages when the new relay's first list was empty, and fetched them
  all again.

## The tail, traced

A trace of each slow download, at an eighth of the size, showed that my guess above was only the third cause.

| Cause | Mend |
|---|---|
| Frankfurt's wave ran just over its 150 ms, so its youngest nodes got a recipe without the news, and then asked for the same bytes behind everyone's pushes | A recipe counts half against that budget |
| One node in eight polls during the wave, learns of the block, and fetches sketch and gaps just before its push comes. That lengthened the wave. | It waits for the push |
| A lot added to the distance left Frankfurt with 60% of Europe | Relays within the span are equal, and the lot alone decides |
| The last page of a burst came 0.6 to 1.1 s after it, and the port then needs 0.7 s | Half a MiB is paged at once. Pages are fetched without the herd's window, with 100 ms of leeway for 250. |

| Seed 3, an eighth, ms | Each block |
|---|---|
| Before | 613 391 350 255 546 645 533 520 |
| The first three mends; twice | 660 562 257 210 276 319 311 310; 639 255 401 248 260 233 249 254 |

**The first block was the lab's doing, and I changed the lab.** Its wallet paid a thousandth of its inputs, so fee rates fell as coins were split,
and its miner took no notice of them. A relay rightly forecast the dearest transactions of the never-mined backlog, and 30% of the first block
was missing from the forecast. That is what the 640 ms above measure: a forecast that is 30% wrong. All transactions now pay one rate, so
nothing tells the backlog or the unmined ones from those that will be mined. The first block then took 319 ms (seed 4, where it had taken 654).

I first tried a backlog that pays a hundredth, as a real one pays less. The first block took 210 ms, but a weakness showed, [since mended](fee-market.md): a backlog
that stays fills the spare capacity after each block, is pushed out by the next burst, and is sent again to clients without a mempool. That cost 438 KB a
client for 347. It needs transactions that come in bursts.

At full size one or two nodes of 14,350 decide the worst block, and the 99th percentile of each class is under 270 ms. They have no mempool, are far
from their relay or lost a datagram twice, and had not finished their last page. Frankfurt's port is busy for 0.9 s of the 1.5 s between a burst and its block.

On a 3 Mbit/s link, requests for the pages of a wholly wrong forecast held the block back: 4,909 to 5,061 ms against 4,674 to 4,761 with 0.1.0. With one
request at a time on such links it took 4,658 ms (one run, seed 601).
