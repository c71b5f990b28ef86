# Heard is not reached: the last clients at full size

It follows [hedging](hedging.md). All figures are of virtual time, one run each, with `real-graph+hidden+no-renting`. "An eighth" is 1,794 clients on ports of an eighth.
[A patch](heard-is-not-reached-trace.patch) has the traces: `TESSERA_DELIVERIES` names a file for every delivery, and `TESSERA_TAPE` one for the last 5 s of datagrams of each late client.

## Why the last were last

| Cause | Seen as | Change | Test |
|---|---|---|---|
| A claim shows only the way down. | Six neighbours were asked in turn, one timeout each, while a carried relay had answered: 1,960 ms. | After a failure, those that have answered a question go first, and a request leaves one that seems cut. | `Downloading.ARelayThatAnswers*` |
| One far or lying neighbour counted as a chain. | No carrier was sought for 1.5 s: 3,043 ms. | One that hears a tenth of its neighbours at most keeps a one-way path too. | `Onset.AClientThatHearsOne*`: 0.9 to 1.7 s without, under 0.3 s with |
| A request stayed on a path's old way. | It waited out its timeout after a carrier was found. | It is repeated at once. A lost request polls other carriers. | `Downloading.ARequestIsRepeatedAsSoon*` |
| The search had spent the budget. | The subscription was dropped, so the tip came by the next poll. | It leaves in any case, and again with each new carrier. | None |
| Likewise | A race's dropped polls counted as run. | The race begins again. | `ManyCarriers.TheQuickestIsFound/2` found it. |
| A sweep tried 24 pairs in 250 ms, of 192. | A client that hears one relay and no neighbour searched for 1.2 to 1.5 s. | Three times as many, with tokens for two whole sweeps. | None |
| A starved mempool waited for a far sketch. | The line idled for 150 to 310 ms. | The body is asked for behind the sketch. | `Hedging.AStrandedClientLoses*` |
| A far relay was asked for little at first. | Three round trips for a body: 954 ms. | Neighbours fill the line meanwhile. | `Downloading.WhatAFarRelay*` |
| A client with one or two parents waited for lanes. | 290 to 1,200 ms beside a one-way path | It does not wait. | None |
| Hedges ignored the line's lag. | One datagram went to seven neighbours at once, and no hedge was left for the real loss. | The lag counts for both. There may be eight hedges. | `Hedging.ALagOfTheLine*` |
| A relay promised, and died. | 66 clients took 0.9 to 1.8 s. | A few gaps go to a neighbour once the promise has run out. | `Hedging.AFewGaps*` |
| A lost datagram was asked again of a far relay. | 290 ms more | A nearer neighbour gets it too. | `Hedging.ALostDatagram*` |
| A small request and its spare went to one neighbour. | Each silent one cost a timeout. | The spare goes to another. | `Hedging.ASmallRequestsSpare*` |
| The line was taken for 10 Gbit/s. | [deadline-2900](bugs/deadline-2900-pushed-pages-inflate-the-line.md) | | |
| One rogue that trickled pages counted as two suppliers. | The line's ceiling stayed near 3 Mbit/s for the next block: 1.2 to 1.5 s. | All who bring pages count as one. | None: two stories did not show it. In `world-shifting` that kind went from two blocks to none. |

Each of those tests fails without its change. The changes were not measured one by one at full size.

## What failed, and wrong guesses

- I took the 1,300 to 2,800 holds for `not_fresh` to come from the search at a hijack's onset. Every spell began at a block's first word from a neighbour, which had no date. Dating it left 6 to 48.
- To leave a neighbour's page replies out of the line's losses was worse. The client then kept reporting them, the server lowered its uplink's rate, and a story's next block took 535 ms for 170.
- The rule on answers first applied to every client. Among full relays silence is no cut, and a crowd's test failed. It now needs a neighbour that holds the block.
- Asking ahead for every client with no mempool cost one with a whole forecast the whole body.

## Figures

Each block of `world-attack` at full size, in ms. H left from a hidden address, and so waited a second. Every promise held in the runs of the second step; those of the first were ended 3 s after the last block.
The first step is about 9a6f48c4, without the neighbours beside a far relay. The second adds that, the faster sweep, the spare and the pages' ceiling.
**The dead relay's promise, the far mend and the last form of deadline-2900's fix came later, and have not run at full size.**

| Seed | Worst before | First step | Second step |
|---|---|---|---|
| 9101 | 958 | 388 **1005** 1547H 764 499 690 629 522 | |
| 9102 | 746 | 376 758 1457H 591 657 **795** 666 490 | |
| 9103 | 1,184 | 454 **779** 517 577 517 555 768 735 | |
| 9104 | 1,901; 2,658H | 265 **2322** 1501H 732 636 679 700 862 | 264 **1500** 1714H 972 521 1014 996 1013 |
| 9105 | 2,093 | 341 **954** 805 674 624 664 1487H 604 | 350 **726** 650 630 482 665 1502H 569 |
| 9106 | | 414 698 **717** 603 617 589 610 590 | |
| 9111, not tuned on | | | 371 774 1439H **1783** 621 724 605 674 |
| 9112, not tuned on | | | 350 **829** 1493H 528 608 678 619 573 |
| 9113, not tuned on | | | 396 807 1398H 788 702 683 825 **846** |
| 9114, three servers in ten corrupt | | | 343 **2600** 1482 1044 1160 1593 1356 979 |

Reach on seeds 9101 to 9105 is as before, or a client higher. Seed 9111 had 0.07% of the mining power cut off. Bytes from neighbours rose from 342 to 359 KB on seed 9104, and were not compared with 8be38202.

`world-shifting` at an eighth, seed 8201, whose floor is about 0.54 s:

| | Each block | Over 0.9 s |
|---|---|---|
| Before | 177 1517 583 458 898 687 3043 1532 1960 1286 | 20 |
| The rule on answers, few neighbours, asking ahead | 179 1117 610 482 839 503 2149 1441 686 1216 | 17 |
| 9a6f48c4 | 177 1117 638 456 1023 1215 1747 1456 895 1373 | 17 |
| And the faster sweep, by itself | 177 894 522 455 729 562 1759 1394 729 1503 | 13 |
| And the spare, the pages' ceiling, and others' work | 189 809 732 452 728 472 2788 1325 791 628 | 13 |

The client of 2,788 ms timed a late reply by a former carrier as its new path's round trip. That was mended afterwards, and not run again. **Neither 0.9 s nor twice the floor is met.**

## Next steps

1. **A client that hears one far relay and no neighbour,** as on seed 9104, needs the notice, a round trip of 310 ms and 253 ms of data: 0.84 s with no mishap. Its blocks were slower in the second step than in the first, and that was not traced.
   It lacks pages because thousands fetch theirs from that relay through carriers. Send those to a neighbour once the relay tells of a long queue.
2. **Nothing confirms a subscription.** On seed 9104 a client had a carrier at 144 ms and heard of the block at 1,265. Let a poll's reply say whether the relay has it.
3. **A carrier that has just found its own way often loses it again.** For the first second, send a request's second copy by another carrier that has answered.
4. **After a liar,** a client asks one supplier at a time, and fetches the sketch and most of the body again. Let it keep what has matched a digest and ask several.
5. **Pages that are under way when a block comes** overflow the line with the block's replies, since `would_collide` sees only one download.
6. A client whose parents were all just cut waits for lanes until their polls are lost. Poll them when the first stripe is overdue.
