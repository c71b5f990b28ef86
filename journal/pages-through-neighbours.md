# Pages through neighbours

## The problem and the floor

A hijack ended a client's forecast together with its relays. Of the last 1% of clients under attack, 89% were stranded and had no mempool, so they pulled 1.5 MB down a home
line, which takes 253 ms after a round trip of up to 250. A hidden address does the same, and a stranded pool's node hears of no transaction. With the transactions there
beforehand, the floor of the attack falls from 0.46 s to 0.22.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| How pages travel | From one *parent*, by request, behind all blocks. It pushes each page's sketch. | As stripes on the eight lanes. Each relay's pages differ, so stripes from servers of different relays would not combine, and a follower with a mempool lacks only 4% of a page. |
| How the block follows | The parent pushes a recipe for the pages that were reported, with all else in full. | The head alone. In a steady flow the last half second is on no page, so every block would cost a round trip. |
| Too few pages | Under a quarter there is no recipe, and the client asks for the body as before. If the rest would overflow its line, the recipe only names it. | The earlier trial asked for the sketch, which cost the last client a round trip. |
| A large head | No recipe | A model tester saw 334 to 620 KB for a block with 148 KB private, since lanes brought the same bytes. |
| What a relay signs | Each link of a hash chain over the pages' descriptions. One signature proves a list. | One for each page, which leaves a list no room for a sketch. A signed list, which a server could not cut to what each follower lacks. |
| Who is sent signatures | Only those who ask, so released clients keep their forecasts. | |
| Who follows | Every stranded client | See below. |

A signature has no time, so a lying parent can replay an old forecast. That gives no wrong answer. Pages only fill in a block, which is checked against its header, and no status goes by them.
A bridge offers its node only what that node says it would accept now, and all of it was once public, so any peer could offer it too. The client downloads the block as if it had no pages:
`PassedPages.ThatAreOldCostOneDownloadAndNoMore`.

## What each step gains

`world-attack` with `real-graph+hidden+no-renting`, at an eighth of the clients and ports, with no flood, poison or kill. Each figure is one run in virtual time, on seeds that
were used for tuning. The times are the last client's for the hijack's five blocks, in ms. The code is that of 3ab5f293 with the change, so without hedging.

| Who follows a neighbour | Flow, seed | Blocks | Pool delay | KB from neighbours |
|---|---|---|---|---|
| Nobody | Bursts, 8111 | 751, 560, 833, 633, 651 | 130 | 191 |
| Pools, servers and nodes with no mempool | | 709, 488, 445, 478, 605 | 117 | 205 |
| Nobody | Bursts, 8113 | 1,419, 763, 1,033, 695, 679 | 99 | 306 |
| Pools, servers and nodes with no mempool | | 1,398, 1,096, 637, 585, 573 | 92 | 333 |
| **Every stranded client** | | 1,404, 1,022, 516, 471, 437 | 91 | 343 |
| Also leaves on a one-way path | | 2,249, 689, 1,007, 552, 560 | 92 | 354 |
| Nobody | Steady, 8111 | 569, 559, 560, 570, 664 | 129 | 188 |
| Pools, servers and nodes with no mempool | | 513, 450, 477, 488, 507 | 115 | 200 |
| **Every stranded client** | | 513, 450, 404, 563, 507 | 115 | 204 |
| Also leaves on a one-way path | | 558, 537, 426, 473, 667 | 115 | 206 |

On seed 8113 the median stranded node with no mempool fell from 467 ms to 141. Reach did not change. Seed 8001 strands 5% of the clients, and gained 0 to 42 ms.
The rows that lost differ from the kept one by a condition in `ForecastSide::choose`.

I had guessed that a node with a mempool would not be worth its sends. But once the others had pages, it was the last: its missing 4% cost a round trip to a far neighbour.

## Against hedging alone

The same runs on 258f0f22, which has hedging, the line's controller and spare lanes. "Alone" never follows a neighbour.

| Flow, seed | | Blocks | Pool delay | KB from neighbours |
|---|---|---|---|---|
| Bursts, 8111 | Alone | 650, 561, 579, 648, 657 | 130 | 195 |
| | With pages | 646, 402, 494, 430, 438 | 116 | 214 |
| Steady, 8111 | Alone | 514, 512, 581, 565, 608 | 128 | 195 |
| | With pages | 513, 328, 500, 427, 500 | 115 | 213 |
| Steady, 9101, not tuned on | Alone | 912, 730, 912, 750, 914 | 181 | 349 |
| | With pages | 1,013, 568, 608, 475, 606 | 180 | 377 |
| Bursts, 9102, not tuned on | Alone | 773, 730, 714, 782, 754 | 116 | 315 |
| | With pages | 770, 507, 418, 449, 530 | | |

The last run was stopped after its last block, before its summary. Both are kept: pages win all 16 later blocks, for 8 to 10% more bytes from neighbours, and lose one first block by 100 ms.
The target of 600 ms for a steady flow is missed by 8 ms on seed 9101.

At full size, with bursts, flood and poison, dd41591d took 1,001 and 919 ms on seeds 7402 and 7403, where 3ab5f293 took 980 and 985. Its blocks' 99th percentiles were 256 to 516 ms, for 505 to 722.
That commit has pages, the line's controller and spare lanes, and no hedging. A steady flow was not run at full size.

## What is left

- **The hijack's first block** gains little with bursts, since its transactions come half a second after the cut, before a client has missed its relays.
- **A relay that many reach by one-way paths** brings pages too late, and its followers are now the last clients. To send all of those to neighbours lost. Next: only those whose
  relay has told of a long queue.
- **A large recipe is all or nothing.** In the first block of seed 9101, the last client got 456 datagrams of one beside a head and replies, and then fetched the whole body. I guess that its line
  overflowed and lost more than the repair data. Next: send what pages lack as ranges of the body, behind a recipe that only names it.
- A page that a block interrupts gives that block nothing.
- After a block that was mostly private, lanes turn to bodies, and the next block's stripes cross its recipe.
- `whole-network` at a twentieth, seed 71, took 2,856 KB from neighbours for 2,516 at 3ab5f293, and 5,327 ms for 5,716. That run also had the line's new controller. Pages that are never mined now cost
  volunteers, so a server that is ahead of its budget's pace should perhaps refuse pages before it refuses blocks.
