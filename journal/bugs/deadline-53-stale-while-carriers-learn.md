# deadline-53: a one-way client is `stale` while its carriers learn their ways

**Open. Found by** a story written for [deadline-49](deadline-49-one-way-in-many.md).

**How it shows.** A node hears one relay, which one server in 24 reaches, and it cannot send to that server. If the hijack takes all those paths at once, the node says `stale` for a moment,
until 0.8 s past the checker's bound. That happened with the server at 5 of 12 places.

**Cause.** A carrier misses a seldom polled relay only when it is first asked to carry to it, and has its neighbours' word a second later. The node tries it again after 3 s.

**Why it is open.** The answer errs on the safe side. To know sooner, servers would poll every relay three times as often, or watch all neighbours in peace.

Behind [two outward links](deadline-52-two-outward-links-in-a-row.md) it lasts up to 6.2 s past the bound, and no block comes meanwhile.

| Tried | Places of 12 that were still late |
|---|---|
| The client tries each carrier again after 0.7 s | 5 |
| A server polls a relay as soon as a neighbour says that it has lost it | 2. It was not kept, since it adds polls just when relays are overloaded. |
| A client that hears nobody tries carriers before its proofs run out | 7. Behind two outward links it was 3 s late in place of 6.2, at the one place tried. |
| One lost poll ends a server's claim to a relay that a neighbour has lost | 5 |

Each server needs a second to miss a relay, and until the last has done so its old word draws the datagrams.

If the first carrier does not hear the relay either, the client must find the pair of a carrier and its neighbour by lot, with one try a second for each relay.
With 8 servers and 3 relays it was `stale` for 0 to 22 s in 7 simulated runs. A model tester saw over 20 s in 7 of 12 runs of real processes with 2 relays, and once over 67 s.
With 32 neighbours there are 1,024 pairs, and so it takes minutes. More tries were not made: every client with no way at all would pay for them, and so would its carriers.
No carrier can search for it, since only the client hears the relay's answer. So each pair takes one of the client's datagrams for each relay: 1,400 a second for eight relays within P8's 6 s.

**The first case is mended.** A carrier polled a covered relay when asked, but repeated that poll only after 0.5 and 1 s. It now polls a relay that it carries toward as one that it relies on.
`OneWayInMany.IsFoundBeforeTheClientGoesStale` passes unchanged. Behind two outward links the client's sweep must reach the first carrier twice, 3 s apart: once to set it searching, and once to use what it has found.

**Tests.** `UnheardCarriers.*`, and P8 in `OneWayInMany.IsFoundBehindALinkThatAlsoWorksOnlyOutward`, are expected to fail.
