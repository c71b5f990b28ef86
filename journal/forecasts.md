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
| Junk | A pool's sole word competes only with its own, and is a debt. | Equal shares by pool would let cheap transactions pass dear ones. |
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
