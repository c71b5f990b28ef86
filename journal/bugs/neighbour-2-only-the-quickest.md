# neighbour-2: only the quickest neighbours were watched

**Found by** a model tester.

**How it showed.** With nine near neighbours that were cut off, a client never asked the far one that had the blocks. In a split mesh it
stayed `fresh` on an old tip for the same reason.

**Cause.** `choose_watched` gave its 4, 8 or 12 places by round trip alone, and nobody else was ever asked for news.

**Fix.** A neighbour can add something only by way of a relay that the client does not reach, or that its relays do not hear, or if the
relays fail to deliver. In each of these cases the client watches all that answer. While it is behind it also polls the far ones by turns, first
those that have passed on an attestation.

That left one datagram to decide: after a lost `Have` the block came in 15 s, with the next poll, and the client said `fresh` meanwhile. So a
server repeats a `Have` whose relay does not hear all others, until the watcher answers `Noted`. Polling all 48 neighbours often enough would
have cost 16 datagrams a second for as long as any relay is down.

**Cost.** While any relay is down, each client is sent a `Have` for each block by up to 48 neighbours instead of 4, and polls each every 21 s.
It answers each with a small datagram. A client of an earlier release does not, and is sent each 12 times.

**Tests.** `tests/cases/`: `withholding_guide_hides_honest_chain`, `far_neighbour_unheard_in_split`. `FarSide.*` loses `Have`s; its first story failed before.
