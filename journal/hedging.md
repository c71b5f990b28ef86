# A hijack's last clients: hedges, the onset, and liars

Figures are of virtual time, one run each, with `real-graph+hidden+no-renting` and no flood. Blocks from hidden addresses are left out.
"An eighth" is 1,794 clients. The last client of one run moves by hundreds of ms with any change, so the tables also count late deliveries.

## The problem

All but a few clients had each block within 0.9 s. Traces of those few showed these causes.

| Cause | Seen as | Change |
|---|---|---|
| A search for neighbours had spent the send budget. | Requests left 400 ms apart. | Each new tip brings four tokens, and a request may borrow every eighth token of a search. |
| A client that heard no neighbour doubted no relay. | It asked three dead relays in turn, though a fourth had just sent the sketch: 1,783 ms. | Relays are doubted whether or not neighbours answer. |
| Carriers were tried only once polls and attestations were overdue. | A block at a hijack's onset waited 0.9 to 1.9 s for a path that worked all along. | A new tip whose requests reach nobody starts the search. |
| A carried path kept the round trip and the losses of the direct one. | The window was a quarter of what it needed, and dead relays seemed better. | A change of carrier starts the estimate anew. |
| A carried path counted as doubted. | Its requests moved, and were served twice. | It is doubted only when it fails. |
| A reply lost its end, or a request was lost. | The line idled for 250 ms. | `hedges.cpp` |
| Replies from far and near overflowed the line. | The last reply and its repair data were cut. | `would_collide` is back. `Line` paces requests and not arrivals. |
| A lane was granted in mid-download. | Requests stopped for 700 ms. | One that has a quarter of the body waits for no first stripe. |
| Neighbours that were heard and not reached were tried in turn. | One that had just sent data came after them. | After a failure, those that have sent data go first. |
| One wrong byte voided all that was in flight, and the sketch. | The whole body came again, as stripes. | Only the suspects' bytes are void. |

## The hedge

A hedge gives a request up without withdrawing it. Its ranges are then asked for like any others, so the line's credit covers them, no byte is in two requests, and nothing new is tracked.
An earlier trial sent untracked copies, and overflowed a line. Spares and second copies are still cheaper for what they cover, so the three share one file but are not one rule.

| Deliveries over 600 / 700 / 900 ms; the last | Seed 8104 | Seed 8105 |
|---|---|---|
| 3ab5f293, an eighth, the hijack's first two blocks | The last: 1,783 | 19 / 5 / 1; 1,138 |
| With `Line`, the tip's tokens and the doubts | 7 / 4 / 0; 805 | 24 / 7 / 1; 1,639 |
| And hedges, far requests twice, the early search | 4 / 3 / 0; 805 | 22 / 6 / 1; 1,501 |
| And `would_collide`, the loans, a carrier's own estimate | 4 / 2 / 0; 743 | 18 / 3 / 1; 1,063 |

So the hedge by itself gains little at this size. The last client of seed 8105 has a mempool that the hijack has starved, and two neighbours, 211 and 262 ms away. It fetches the sketch and then the whole body.

| By itself | Without | With |
|---|---|---|
| The early search, in `Onset.AnUnansweredRequest*` | 0.92, 1.86, 1.91, 1.77 s | Under 0.7 s |
| Three servers in ten corrupt, seed 8301: 3ab5f293 against all of the above | 58 / 35 / 9; 1,198 | 34 / 20 / 6; 1,160 |
| The same, seed 8302: no longer turning to stripes after a liar | 128 / 76 / 23; 1,511 | 81 / 44 / 17; 1,511 |

The last row is of home lines. On a fast line with a large block, stripes may be the better way past several liars. That was not measured.

## Warm paths

A carrier cannot be chosen beforehand, since the hijack decides which works. Vouchers were already kept ready. What was slow was the decision to use them, and the carriers' own knowledge:
[deadline-53](bugs/deadline-53-stale-while-carriers-learn.md).

## Where it stands

At 61eb0e3b, which also has pages through neighbours and spare lanes. Seed 9101 was fixed beforehand, and nothing was tuned on it. Seeds 9102 to 9105 have not been run.

| Scenario | Each block, ms | Floor | Sends | Promises |
|---|---|---|---|---|
| `world-attack` at full size, with its flood | 364; 866, **1,370**, 743, 588, 734, 746, 642 | | | Not judged: it was stopped after the last block |
| `world-shifting`, an eighth | 251, 1,457, 950, 348, 288, 525, **1,816**, 900, 1,443, 1,128 | 544 | 207 | Held |
| `world-attack`, an eighth, three servers in ten corrupt | 251; **1,344**, 959, 1,061, 885, 847, 884, 775 | 544 | 200 | Held |

Whether the block of 1,370 ms left from a hidden address is not known. **Neither 0.9 s nor twice the floor is shown.**

In `world-shifting` at an eighth, these changes halved the deliveries over 0.9 s, and made the last client **later**:

| Over 0.9 s; the last | Seed 8201 | Seed 8202 |
|---|---|---|
| 3ab5f293 | 35; 1,963 | 27; 1,295 |
| With `Line`, surveys and these changes | 16; 2,325 | 13; 1,576 |

## Next steps

[A later entry](heard-is-not-reached.md) has taken up the search and the neighbours that are only heard. These are left:

1. A client that hears nothing learns of a hijack only by a lost poll, up to 1 s later. That bounds a block at the onset, whatever else is done.
2. After a failed check no repair data is taken, so one lost datagram costs a round trip.
3. Let `Line` pace arrivals and not requests, and delete `would_collide`. Its return has no test of its own, nor have the loans, a carrier's own estimate, or the end of the wait for a first stripe.
4. Measure the chatter with servers that are short of processor time, by [the model](short-of-cores-model.patch).

## Full size, before hedging

Virtual time, one run each, `real-graph+hidden+no-renting`. Every promise held, reach was 99.98% or more, and no mining power was cut off. No block was hidden. The worst block, in ms:

| Commit | 7401 | 7402 | 7403 | Sends |
|---|---|---|---|---|
| 3ab5f293 | 1,180 | 980 | 985 | 157 |
| 2a30ad7b, with `Line` | 1,041 | 1,191 | 1,481 | 156 |
| dd41591d, with surveys, pages through neighbours and spare lanes too | | 1,001 | 919 | 173 |

## Full size, on the five seeds for figures

596519df, virtual time, one run each. Every promise held, and no mining power was cut off. Only 9102 meets 0.9 s, and none meets 70 sends.

| Seed | Each block, ms | Pool delay; light | Reach | Sends | The last client of the worst block |
|---|---|---|---|---|---|
| 9101 | 444 751 769 **958** 434 690 638 686 | 129; 70 | 99.97% | 131 | A home line, 569 ms of repair |
| 9102 | 400 **746** 463 728 631 682 731 585 | 130; 96 | 99.98% | 164 | No mempool, over a floor of 483 |
| 9103 | 361 1043 541 511 608 496 **1184** 716 | 93; 68 | 99.95% | 168 | A stranded home line, 808 ms of repair |
| 9104 | 255 1901 **2658** 959 846 961 1036 818 | 227; 59 | 99.99% | 175 | A hidden block that still waited 1 s, and 644 ms for the notice |
| 9105 | 359 **2093** 805 798 598 591 830 605 | 72; 42 | 99.89% | 124 | A stranded server in the hijack's first block, 1,916 ms of repair |

The hidden blocks of the other three seeds that had one left without the wait. No client held deposits for dark mining power or a rival, but 1,341 to 2,805 did for a while as they were not `fresh`.
