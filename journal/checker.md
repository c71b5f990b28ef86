# What the checker may assume

## The problem

Every promise is conditional: on who is live, and on who can reach whom. A checker that infers this
from the run ("the relay that never answered must have been down") excuses the very failures that it
should find.

## The choice

Liveness and paths are sets of time spans, computed from the scenario and the routing model.
Deadlines are algebra over those sets: a client is owed a block during the union, over relays, of
(path) and (relay connected to a live holder). Each unbroken span starts a deadline, which gives
"starts again when the only path returns" with no special case. Sampling the state every few
milliseconds was the other way considered; it was not built, because it cannot test a deadline to
the millisecond and costs clients x blocks x steps. Clients with equal paths share one computation.

Two inputs do come from the history, because the promises say so: which relays were given a block,
and when a client that joined under flood was admitted. A third is whether the work that an emptied
relay had announced still exists.

Three rules are there only to close ways of passing by doing nothing:

- Anything that is not a known valid block breaks P5, so poison needs no records to be caught.
- A client that stays `stale` with a path and the best tip breaks P8. Otherwise "always stale" would pass.
- A client that never gets a block is timed to the end of the run, not left out.

## What it found, and what was wrong with it

- The first fault runs showed clients of a relay whose slow path was killed or paused saying `stale`
  after 5.1 s. The fast path answers for 1.5 s more, on top of the client's 4 s. The client's part is
  now 3.4 s.
- The same runs showed an emptied relay stuck at height 0. That was the lab's fault: it had preloaded
  the first blocks without the descriptions that peers need to fetch them.
- The closing table first showed time-to-all beside P2. In 8 of 48 random mixtures that was over 5 s
  while P2 held, since time-to-all counts from the pool's first byte and the deadline from when a
  live relay has the block and its ancestors. The table now shows the wait under the deadline.
- 80 mixtures on harsher links (3 relays, 10 Mbit/s, 3% loss) showed three rules that asked for more
  than the promises do. A client whose path returned just after a relay's slow path died got one
  true proof of freshness, and was blamed for it; so
  was one whose poll waited in a paused relay's socket. A client that was `stale` while it caught up was
  blamed for that. And a pool's uplink time left out the blocks that had piled up during its cut.
- A test assumed that a client gets no block while its relay's fast path is dead. It had the block
  in 34 ms: the slow path pushes small blocks to subscribers by itself.
