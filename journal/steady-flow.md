# A steady flow, and a crowd's return

## The problem and the roofline

`world-steady` took 873 ms in virtual time, against a target of 400. Its transactions come at 410 KB a second, and a page was made only every 1.3 s.
So up to 700 KB of a block were on no page. A node with no mempool lacks all of that, and any other 2 to 4%, which is a seventh on average.

Each European relay pushes to 3,400 nodes, so a kilobyte for each costs 2.7 ms. What only the miner had is 30 KB, or 80 ms. A recipe with its notices and repair data is 35 ms more.
Those relays hold a block after up to 125 ms, and in a race they send two. So about 400 ms are the floor of a race with these ports, and light alone needs 190.

## What each change gains

An eighth of the size, seed 3, in virtual time and ms, with the mesh's allowance for late transactions scaled to match. The first row had not that scaling, which cost three of its blocks up to 200 ms.
The last six rows each leave one change out of the third.

| | Worst block | Mean of 13 |
|---|---|---|
| Before | 847 | 501 |
| Every recipe includes what is in its miner's split (not kept) | 989 | 498 |
| All that was tried | 577 | 354 |
| Without a page for each 64 KB | 655 | 416 |
| Without page sketches pushed to nodes that have no mempool | 717 | 375 |
| Without 40% of the port for requests during a wave | 618 | 362 |
| Without a spare for a request to a far relay | 589 | 366 |
| Without the earlier repeat of a short queued request | 580 | 351 |
| Without far nodes passing the rest of an earlier wave (not kept; [the patch](steady-flow-early-lane.patch)) | 538 | 359 |

These were found in traces of the last clients, and not timed apart:

- A recipe was thrown away if a poll had come first ([deadline-44](bugs/deadline-44-recipe-lost-to-a-poll.md)).
- A relay counted only reported pages toward the quarter that makes a recipe worthwhile. A block soon after another then had none.
- A node that had just changed its relay took the plain notice to mean that its pages were useless, and fetched the whole block.
- A node 80 ms or more from its relay is sent all that it may lack, since one request would make it the last.

## At full size

| Seed 3, ms | Worst block | Mean of 13 | Worst 99th percentile |
|---|---|---|---|
| Before | 873 | 523 | 498 |
| With requests behind the wave | 1,477 | | |
| With requests beside it | 643 | 376 | 466 |
| Seed 6101, once brief recipes count unreported pages and a rival's are seldom whole | 592 | 308 | 387 |

**The target is missed.** Thirteen of that seed's 16 blocks meet it. The last clients of its worst race were promised three times their true wait, and so moved to a relay 140 to 160 ms away, where they lost a datagram.

The share for requests had seemed dispensable at an eighth. But a request behind the wave is promised a wait by the trickle that the wave leaves, which was 1.3 s.
The relay took that for strain, and made no more pages for a minute.

## Wrong guesses

- **That the miner's split tells private transactions from late ones.** It has both, since the miner sends ahead no sooner than other pools. Including it made a recipe 65 datagrams for 12.
  So a recipe is whole or has short ids only: a node that must ask anyway knows best what it lacks.
- **That the last clients' late repeats were the cause.** They were its effect. The waits were long because the promises were.

## A crowd's return

In `mass-return` 4,200 nodes lack five blocks at once. Neighbours tell only of a tip unasked, so a node that heard a relay first took all of them from the relays.
Now it asks its neighbours about each large block below the tip, and the download chooses by cost as always.

| Virtual time, seed 4, ms | The backlog | The next block, for those who stayed |
|---|---|---|
| An eighth, before that change | 1,700 | 514 |
| An eighth, after | 1,337 | under 400 |
| Full size, after | 1,492 | 208 |

The last clients notice their return only after 0.4 to 0.6 s, and then read headers and descriptions from a neighbour 80 to 150 ms away.
