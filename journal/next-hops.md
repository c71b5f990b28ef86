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

## Not solved

- A carrier may miss a seldom polled relay only when it is first asked to carry to it, and has its neighbours' word a second later. With one useful server in 24, and a hijack that takes
  all at once, the client was `stale` for a moment in 5 of 12 placements, until 0.8 s past the checker's bound.
- A server that has a relay or a chain seeks no one-way path of its own. So a way whose *later* links work only outward is still found by chance, or not at all.
- Relays whose ids differ by 16 share their two bits.
