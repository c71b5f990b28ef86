# Where a carrier sends

## The problem

A one-way client needs a way to the one relay that it hears. Its carriers knew only their own paths and their guide, which leads to *some* relay.
A trace of every carried poll in [deadline-49](bugs/deadline-49-one-way-in-many.md) showed nearly all of them ending at a server that did not reach that relay.

## The design

Each server says how near it is to each relay: it reaches it, one of its neighbours does, one of theirs does, or it knows no way. A carrier sends to the nearest.
`client/next_hops.h` has the rules. With the client's own round of its neighbours, this finds any way of up to four carriers whose later links work both ways.

[deadline-8](bugs/deadline-8-carrier-tries-its-guide.md) had turned this down, since a rogue can claim every relay. It can, but sidesteps remain, and take no notice of claims.
Beside such rogues the search is again by lot.

| Question | Chosen | Why |
|---|---|---|
| How does the word travel? | In 32 unused bits of the envelope of a `Watching`, a `Have` and an `Attested` | It costs no datagram and changes no layout. A client that misses a relay already watches all neighbours. An older server seems to know no way. |
| Who is told of a change? | Watchers that serve, at the next review | That is three watchers in ten. |
| What if the next hop has died? | The carrier polls one that it uses and has not heard for 3 s | No answer comes back by a carrier. |
| What ends the circles after a relay's death? | Each carrier asks for a nearer hop than the last | The word fades only step by step. |

## Options

The attack at an eighth, seed 5102, four blocks, in virtual time, one run each. Sends for each client and block. With only four blocks, the hijack's start weighs double.

| | All | `carried` | `watching` | |
|---|---|---|---|---|
| Before | 199 | 42.0 | 13.4 | |
| The word only rides | 209 | 50.3 | 14.1 | A new way through three carriers is not found in time. |
| Each carrier asks for a nearer hop | 206 | 47.5 | 14.0 | The same |
| Gains, and the loss of a path of its own, are told | 210 | 48.4 | 17.3 | Word of a longer way that is gone can stand for 21 s. |
| Every change is told | 213 | 45.2 | 24.6 | |
| Lesser changes are told every 4 s | 214 | 47.2 | 21.6 | |
| **A one-way server counts as far, and prefers a neighbour that has the relay to its own carrier** | 210 | 44.1 | 21.5 | Chosen. Ways through such servers had grown to eight carriers. |
| The same, with no demand for a nearer hop | 214 | 48.0 | 21.7 | |

At full size, with eight blocks, sends rose from 145 to 149.

## Using the way once it is found

The last clients were then still those on one-way paths. Traces showed three causes.

| Cause | Change |
|---|---|
| Relays that were cut off stayed in use for seven polls, which a search slows to one a second. They drew the requests. | Beside a carrier that works, three lost polls end a path's use. |
| The search had spent the budget. Requests left 400 ms apart, and a dropped subscription was not sent again for 7 s. | A carrier that works ends the search's reserve, and brings a new tip's tokens. A dropped subscription goes at the next review. |
| A node left its carrier once any neighbour had a chain. A dozen nodes with no mempool then queued at one server. | One that hears a quarter of its neighbours or fewer keeps the carriers that it has, and seeks no more. |

The last client of the hijack's first two blocks, in ms, at an eighth, in virtual time. One run each, and the first block's figure moves by 0.5 s or more with any change.

| Seed | 5102 | 6302 | 6303 | 6304 | Mean sends |
|---|---|---|---|---|---|
| Before | 1,012; 999 | 3,007; 1,770 | 1,443; 1,018 | 2,416; 2,232 | 212 |
| The first two changes, without the tokens | 899; 743 | 2,080; 889 | 1,071; 716 | 2,619; 1,612 | 212 |
| And the third | 909; 623 | 1,696; 881 | 1,049; 646 | 2,189; 889 | 219 |
| Not chosen: cut relays are only doubted, and such a node goes on seeking carriers | 1,183; 659 | 1,501; 638 | 1,260; 644 | 2,295; 964 | 224 |

At full size, with seed 5102, the hijack's first three blocks went from 2,056, 2,005 and 1,994 ms to **2,346**, 1,383 and 1,135. The block from a hidden address went from 1,931 to **2,545**, and sends from 149 to 151.
The last client of the first block finds its way 1.3 s after the block was mined, and then needs three round trips of 340 ms. The hidden block had one late client, and the next came at 1,754. That client had kept a slow carrier, and answers to its repeated requests to the relay met the block on its line.

`--pools --seed 910000252` turned late with these changes. A node left its carrier while its guide held back a race's loser, and waited 1.5 s to seek it again. It now keeps it.

## Fresh seeds

Every promise held in each of these runs, which are in virtual time and at an eighth but for the last.

| Case | Seed | The worst block, ms |
|---|---|---|
| The hijack comes three times, once 0.1 s before a block | 6305 | 2,994 |
| It begins in mid-block | 6306 | 1,908 |
| Aimed at nodes (the reach is 93.5%) | 6307 | 1,018 |
| `replay`; `tamper`; `delay` | 6308; 6309; 6310 | 842; 1,093; 938 |
| Full size, three servers in ten `corrupt` | 6311 | 1,765, and 2,403 from a hidden address |

Of 1,000 seeds each of `--pools`, `--neighbours` and `--rogues`, three failed before the changes of the last section, and three after. None gave a wrong answer.
The new one is `--neighbours --seed 910000062`, in which a block of a long branch is 0.06 s late as a cut ends. Its cause was not found.

## Not solved

- [deadline-53](bugs/deadline-53-stale-while-carriers-learn.md).
- Relays whose ids differ by 16 share their two bits.
- For a hijack's first block, a one-way client was seen to wait up to 0.7 s between the sketch and its first request, probably for lanes whose parents it no longer hears.
- One with an empty mempool still fetches the sketch first, which costs a round trip.
