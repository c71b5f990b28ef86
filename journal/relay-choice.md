# Several relays for a fetch, or one

The short patience and its refusals have since been replaced by [standing requests](standing-requests.md), which move only for a clear gain.

## The problem

A herd ends when the busiest port drains. Clients that move between relays can level the ports, but each move costs a round trip and rests on an old report of a queue.

## The designs

**Several.** Each request goes to the relay with the least round trip plus reported queue. One that would wait over 250 ms is refused and tried elsewhere.

**One** (commit `e31148f`). A node stays with its nearest relay and waits in its queue for up to 3 s. It leaves only a relay that stops answering or never gets the block. Nodes still spread themselves by port size, and pools still use any relay.

## Measurements

Both were built on `bb34c63` and run as [the repair trials](repair.md#method) were. The named commit is the same change carried over to later code. Figures are for seeds 11, 12 and 13, as far as each was run.

| | Several | One |
|---|---|---|
| `typical`, worst block, ms | 740, 852, 927 | 910, 696, 701 |
| pool delay, ms | 127, 115, 125 | 111, 107, 125 |
| KB per client | 245, 247, 247 | 245, 245, 247 |
| `herd-wan`, worst block, ms | 3,328, 3,139, 3,153 | 2,849, 2,819, 2,819 |
| pool delay, ms | 396, 382, 466 | 366, 343, 445 |
| KB per client | 1,646, 1,619, 1,623 | 1,590, 1,591, 1,591 |
| refusals, thousands | 230, 287, 297 | 1.2, 2.6, 2.7 |
| timeouts, thousands | 65, 35, 36 | 2.7, 2.9, 3.0 |
| `typical` with ports of 10, 10, 10, 10, 20, 20, 1 and 1 Gbit/s, worst block, ms | 808, 871 | 1,302, 1,401 |
| pool delay, ms | 112, 118 | 132, 123 |
| KB per client | 249, 249 | 249, 250 |
| `herd-wan` with a tenth of the nodes bound to relay 0, worst block, ms | 3,042 | 4,120 |
| data sent by relay 0, GB (the others' mean) | 8.8 (7.7) | 12.8 (7.0) |

One relay wins the plain herd by 12%, on every seed. That scenario draws each round trip at random, so every relay is nearest to an eighth of the clients and there is nothing to level. Moving then only costs. The last scenario was added to see what happens when demand is not level.

## Two variations that failed

- **One relay, with no window.** If nobody moves, the 127 KB window seemed needless. Without it `herd-wan` took 2,923 ms against 2,849, with 1.35 GB of duplicates against 0.51 (seed 11).
- **The nearest until it refuses,** with 600 ms of patience, and 200 ms added to a relay's distance for each refusal. It was meant to have the best of both. It took 3,242 ms under uneven demand, but 4,917 and 3,734 ms in the plain herd, where one relay ended up sending 10.2 and 8.6 GB against about 7.5 for the rest.

## The choice

Several. They cost about 380 ms when load is perfectly even, and save 500 to 1,100 ms when ports or demand are not. Real clients will not be spread evenly. The uneven cases rest on three pairs of runs, and the price is real: a rule that levels ports without a quarter of a million refusals is still to be found.

## Earlier steps

These are single runs at an eighth of the size: 1,795 clients, 1,250 Mbit/s ports, one 8-core machine.

- A patience of twice the shortest reported queue plus 500 ms cut refusals from 435,000 to 53,000, but let the queues grow uneven: 3,667 and 3,988 ms, against 3,188 and 3,465 ms with about 250 ms. Short patience was kept, with a 127 KB window under load (126,000 refusals).
- With ports ten times apart, `typical` took 1,304 ms until nodes spread themselves by port size, and 678 ms after. The first run had the long patience and the second the short, so the spreading may not deserve all of the gain.

## Afterwards: guessing the other queues

One relay beat several on the even herd because clients kept moving. A relay that had not been asked
lately counted as idle, so every refusal sent a client further away, to the same queue. Two changes
closed the gap. A relay that has not reported for 100 ms is assumed to have three quarters of the last
queue heard of, and patience is 600 ms. Worst block in ms on a quiet 32-core machine, with two blocks a
run (five in `typical`), seeds 41 to 43:

| | `herd-wan` | Refusals in it | A tenth bound to relay 0 | `typical` |
|---|---|---|---|---|
| Guess, 600 ms (kept) | 2842, 2793, 2730 | 26,000 to 43,000 | 3069, 3278 | 752, 860, 788 |
| Guess, 350 ms, and no repair data for pools' missing transactions | 2876 | 69,000 | 3264 | 776; with 24 swarm threads 826, 753, 717 |

The first row's `herd-wan` runs had 16 validation threads a relay instead of 4; when relays held the
block did not change visibly. Pool delay in `typical` was 86, 84 and 94 ms in the first row and 100,
102, 90 and 100 ms in the second, so that repair data stays, at 8 KB a client. Uneven ports were not
measured again.

## On a map: guessing by lot

**Problem.** With nobody serving, the herd on the world map took 4.5 to 5.2 s where the ports need 2.3 s. The relays' own
counters showed why: over five blocks the two European ones sent 23 GB each and Sydney 2 GB. Running every clock
twelve times slower, so that the lab had cores to spare, gave the same 4.4 to 5.1 s. The guess above was made for an even
herd. It says that a far relay has three quarters of the near one's queue, and with the distance added nobody ever went to look.
The few that went had two or three trains in flight, which is 0.5 MB/s at that distance.

These are an eighth of the size on a busy machine, three blocks of one run each. The figure is from when the median relay held the block
to the last client, in ms; the floor is 2,300.

| Guess, as a share of the last queue | One more train in flight for each | Map | Even herd | Refusals on the map, thousands |
|---|---|---|---|---|
| 3/4 (before) | 15 ms to the nearest relay; 4 trains at most | 4,320 to 5,109 from the first byte | 2,481 to 2,725 | 22 |
| 3/4 | 8 ms to the relay asked | 2,835 to 2,991 | | 74 |
| By lot, 0 to 1 | As before | 4,138 to 4,833 from the first byte | | 21 |
| By lot, 0 to 1 | 30 ms | 3,848 to 4,009 from the first byte | | 21 |
| By lot, 0 to 1 | 15 ms | 2,684 to 2,760 | | 37 |
| By lot, 0 to 1 | 8 ms | 2,518 to 2,608 | 2,517 to 2,634 | 70 |
| By lot, 0 to 1.5 | 8 ms | 2,651 to 2,735 | | 75 |
| By lot, with 1,200 ms of patience | 15 ms | 2,707 to 3,098 | | 23 |
| By lot, and distance ignored until the last 160 KB | 15 ms | 2,600 to 2,755 | 2,496 to 2,590 | 36 |

So the window gains most, and the lot gains about 300 ms more. I had expected ignoring distance to matter, since a pipeline hides it, but
it gained nothing that the noise did not. I also designed a load figure for each relay, which would let exactly the excess move. It needs a new
message that every client has from every relay before its first block, and the lot came within 10% of the floor without one.

With no bound on the window, relays' bursts met on slow links, and timeouts under a crowd rose from 26,000 to 100,000. Full size, one run each, with one
more train for each 10 ms:

| Trains at most | Map, each block, ms | Its timeouts | `ambush-after-restart`, worst block | Its timeouts |
|---|---|---|---|---|
| 5 | 4216 3795 3889 | 10,000 | 4,396 ms | 36,000 |
| 8 (kept) | 3488 3256 3221 | 8,000 | | |
| No bound | 3389 3207 3250 | 64,000 | 4,924 ms | 64,000 |
