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

## A second review of the relaxed rules

Four rules and the lag limit were relaxed after runs had failed, which is when a checker's author is
least to be trusted. This review was made independently, by a model that wrote none of them. It
held each against the promises as first specified, and judged the 80 stored histories again.

| Relaxation | Verdict |
|---|---|
| P8's 5 s start again when a path returns within 2 s of a relay's stop | **Undone.** The promise is that a cut-off client says `stale` within 5 s, and it has no such exception. The excuse also applied to a relay that was killed whole and could answer nothing. |
| The same when a path ends within 5 s before a relay resumes | **Undone**, for the same reason. It gave a client up to 10 s, even if its cut lost both directions. |
| A client may be `stale` while it lacks the best tip | **Kept.** No promise forbids it, a client that lacks an announced block for 5 s must say so, and a late block breaks P2 anyway. |
| A pool's uplink time covers all that it has yet to deliver | **Narrowed** to the block and the pool's earlier ones. Those must cross the uplink first. Later blocks need not, and an invalid block that no relay took had counted for ever. |
| 2 s of lag for the swarm | **Kept.** The requirement is a stated limit, and this one is stated. The lag is inside the measured times, so a higher limit turns void runs into judged ones and no late client into a punctual one. |

The review found one more gap, which was there from the start. Any running relay excused a client
from saying `stale`, even one that stayed silent for good. With every disk emptied, 22 clients were cut
off for 10 s and the table said that none was. A restarted relay now counts only once it is live or
has announced. Those clients had said `stale` after 3.4 s. A first version applied this to pauses too,
and blamed clients wrongly: a relay that resumes with the same tip leaves no record of announcing.

Four more of the 80 histories now break P8, three of which had passed, and the narrower uplink time
fails no further run. In all four the path returned 0.1 to 1.1 s after the relay's slow path had stopped, and the client took
the fast path's last announcement as proof. A fast
path cannot tell a paused signer from a busy one, so a shorter life for announcements would only
narrow the window, and would silence healthy relays under load.

Running eleven of the failing mixtures again on the current programs showed the other case too. A
client had said `stale`, and then `isolated` for 0.75 s, on a poll that had waited 2.3 s for a dead
fast path. An answer that is over a second later than usual can now no longer end a stale spell.
That mixture then held; five others still broke P8.

Since then a poll's reply says when the announcement has missed a refresh, and such a reply proves
nothing. That narrows the first case from 1.5 s after a slow path's stop to 0.4 s. Of the five mixtures,
four then held, in one run each. [freshness.md](freshness.md) tells how both cases were closed.
