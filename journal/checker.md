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

## Two false alarms

- A client was "not fresh in a quiet spell" between the record of its last missing block and the record of its status, which
  follows in the same turn. That made all 213 failures of P8 in `--crowd=hijack-end --port true --seed 2`. The rule now allows the
  1 ms that the other rules give a timer.
- In seed 73000897 a liar announced a header that the simulator had not mined, but that had its work on a known parent. The
  height and work that a client gives for such a header are now checked against that parent.

## One checker for the simulator and the lab

There were two, with each rule written twice and differently. The lab's judged a finished history by
spans of time. The simulator's judged as events happened, and saw disks and datagrams.

The lab's form was kept, since the other costs clients x blocks at each event. The simulator now records a
history (`sim/observer`, `sim/wiretap`) and the faults in force (`sim/condition_log`), and `check/` judges
them. So a simulated run goes on after a broken promise, and all its violations are listed. Each record
is stamped a little after the last, which keeps the order within an instant, and makes a kill and a start
in one instant a gap.

The first plan was a set of switches, one for each difference. Instead each rule was given the stricter
of its two forms, to see what broke. In 6,000 seeds one rule did: the lab's bar for a resync, at a relay
whose clock was 400 days slow. In 126,000 seeds three more did, which asked more than the promises. Two became
the last two rows of `Leeway` below, and an announcement that a later one has overtaken owes nothing, as before.
The lab's bar also found a real fault, in seed 42041937: a relay that was paused for 2.6 s during its resync took that
for its peers' silence, and advertised at once. The guess had been that the lab's unbroken spells over changing relays and
chains would raise many false alarms.

### Every rule, and where it is now

Files without a folder are in `check/`. "Inside" marks a rule that needs records which only the simulator makes.

| Rule | Old simulator | Old lab | Now |
|---|---|---|---|
| Live | 3 s after its peers can answer; questions pass through any running relay; trusted again once it has announced its old work | 1 s after that, and 3 s after its start; questions pass through live relays; a dead fast path needs no new resync | `scenario/liveness`: the earlier of the two in each part. `Leeway::resync` keeps the 3 s |
| The announced work must exist | At a direct peer, undamaged | On any disk | The same, as `work_lost`: `sim/disks`, `planned` |
| Connected | Any route for 1 s | Each link for 1 s | `scenario/liveness`: either |
| Hears half | Running peers | Live peers | `scenario/liveness`: running peers |
| A deadline's clock | One relay, one source, one chain | Unbroken over changing ones | `duties`: the lab's |
| Too deep to be owed | A rival leaves its branch 100 below | A block 100 higher came first, and it never wins | `duties`: the simulator's, until the branch has won. See below |
| P1: each connected relay in 2 s | yes | yes | `delivery_rules`: `check_mesh` |
| P1: first relay in 2 s | from when that relay has the parent; any relay counts; uplink time for all open blocks, without framing | from when it is owed the parent; a live relay counts; earlier blocks only, with framing | `check_submission`: the lab's, at each one's own cost of a byte, and with `Leeway::any_first_relay`. See below |
| P1: the same by a chain | 5 s, to a relay that hears half, once servers know the parent | 2 s | `chances`: to any relay. `Leeway::submit_by_chain` keeps the 5 s |
| P1: sent again within 5 s of its loss | yes | no | `check_submission`, for both |
| P1: no valid block is rejected, or reported so | yes | no | `safety_rules` (inside) |
| P2: bytes and tip in 5 s | bytes of blocks after its first tip; by a chain, if new to each server | bytes of blocks after it joins, unless overtaken | `check_clients`, `Duties::predates`. The simulator gives the first tip as the time of joining |
| P3: two holders before `saved` | any two, during that submission | the receipts' own, at any time | `safety_rules`: the receipts' own, during that submission |
| P3: `saved` in 5 s | two relays with a direct link, plus the uplink's time | two connected relays | `check_saving`: either, with no time for the uplink |
| P3: one result for a submission | yes | no | `safety_rules`, for both |
| P3: a saved block is copied on | as P1 | yes | `check_mesh` |
| P3: nothing held is lost | at every start | on the disks after the run | `sim/disks`; `check_mesh` |
| P4: work never falls, `seq` grows | strictly; excused after a harmed disk | in the order of signing and of `seq`; never excused | `safety_rules`: strictly, and in both orders. Only the first announcement of a `forgetful` start is excused |
| P4: that excuse needs there to be no witness | yes | no excuse | `sim/disks`. See below |
| P4: resynced first | up to each peer heard throughout, if nothing was in its way | up to the least of the peers | `restart_rules`: both |
| P4: it has heard a peer first | yes | no | `safety_rules` (inside) |
| P4: a live relay advertises | when it becomes live | no | `restart_rules`: for as long as it is live (inside) |
| P4: the announced work is the tip's | as P5 | yes | `safety_rules`, as P4 |
| P5: the announced tip is held | when signed | by when a client sees it | `safety_rules`: both |
| P5: nothing invalid is held, announced or taken | yes, and exact bytes | yes | `safety_rules` |
| P5: nor served, described, listed, passed on or believed | yes | no | `safety_rules` (inside) |
| P6: more work, true work, held | yes | yes | `safety_rules`: `check_tips` |
| P7 | no floods | yes | `check_client` |
| P8: the signed time | within 1 s | not missing or in the future | `safety_rules`: both |
| P8: `stale` in 5 s | from the last attestation's signing | from the loss of every chain | `status_rules`: `check_cut_off`. The simulator gives attestations, and the lab chains |
| P8: not `fresh` when isolated | 5 s after each relay is silent, or isolated for 3 s | 8 s after each is silent or isolated | `check_cut_off`: the first for both, the second for the lab |
| P8: not `fresh` while a tip is overdue | 5 s from hearing of it | 6 s from its signing | `judge`, for both; `check_against_what_it_heard` (inside) |
| P8: `fresh` | at every moment of a quiet spell | never not for 6 s, nor `stale` for 5 s | The same two places |
| A pool's second address stays hidden | yes | no | `safety_rules` (inside) |
| No crash | an exception or a busy loop | a relay's process | `sim/draw` and `sim/process`; `safety_rules` |
| A signed roster in 15 s | no rosters | yes | `roster_rule` |

`Leeway` holds all that is left of the differences:

| | Lab | Simulator | Why |
|---|---|---|---|
| `disorder` | 50 ms | 0 | Real processes stamp their own records. |
| `timer` | 0 | 1 ms | A simulated timer fires exactly at the deadline. |
| `backlog` | 0 | 40 ms a block | Only for a reorganisation of 105 blocks. |
| `resync` | 1 s | 3 s | The promise says 3 s. The lab has always asked for more. |
| `submit_by_chain` | 0 | 3 s | The same: the promise says 5 s. |
| `any_first_relay` | no | yes | The promise says "a relay". A pool may reach only one that is resyncing. |
| `isolation_by_relay` | no | yes | The promise counts 8 s from the relay's loss of its peers, and not from an earlier cut of the client. |
| `unknowable_saves` | no | in the seeds of `--pools` | Their faults may leave a hidden pool [no way to learn](eased-tests.md#two-checks-that-stayed-eased) that a block is saved. |

**Where the merged checker asks less than an old one did.** In all three the old one asked more than docs/promises.md.

- The simulator took a block's uplink time away as soon as an earlier block was saved, although that
  block had used the uplink. A deadline is now fixed when it starts.
- The lab owed a block whose branch starts 100 or more below a heavier tip, if the block was itself
  within 100 of that tip or its branch won later. Relays are specified to refuse it until then. No scenario forks so deep.
- A client is no witness if an attacker dropped some of its datagrams, and none of its polls arrived in the first poll period. Seed 41086046 reported P4 for a client whose one
  poll in the relay's listening time went to an address that the attacker held. This was changed after the merge.

A peer is a witness only by what it had seen when it was first asked. Seed 49005504 with neighbours reported P4 for
a peer that had itself restarted, and so answered with nothing; 1.4 s later a replay showed it the old announcement.
docs/promises.md never counted that peer. The checker excused such a replay only if the peer was out of reach at times.

An independent review, by a model that wrote none of this, found four more, which are mended. The winning block of a
deep branch had no deadline at the first relay, because its parent was not owed: a mutant that dropped it passed 40 seeds
of 40. The bytes of a deep branch that had won were never owed. The witness's excuse covered any dropped datagram. And
hearing a peer first was not checked in runs without deadlines.

### How it was compared

Both simulators' checkers were built with a scratch patch that misleads them about the taps, and run on the
same seeds. An old report counts as matched if the new checker names the same promise, no later.

| The checker is told | Seeds | Old reports | Unmatched |
|---|---|---|---|
| that no tap does harm | 1,000 | 309 (P1 178, P2 80, P3 12, P4 17, P8 22) | 1 |
| that every second tap does none | 1,000 | 83 | 0 |
| of cuts that cut nothing | 1,000 | 306 (P8 305) | 0 |

The first comparison left 7 unmatched. Five were of the quiet spell, which a restarted relay's disk had
interrupted; only a block that is given does so now. Two were a silent relay found up to 126 ms later,
since it was only asked now and then. One of those is left above. A silence now lasts until the relay signs, and the
comparison was not repeated after that, or after the last two rows of `Leeway` were added.

The lab's tests of each rule pass unchanged. Its old and new checkers listed the same 34 violations, with the same
counts, for four histories of 650 clients, two of them from an overloaded machine. `scripts/mutation-check` caught all
14 mutants in the simulator, and the 7 that have a scenario in the lab.

The code did not shrink. The five folders `check`, `sim`, `scenario`, `adversary` and `model` went from 9,870 lines
to about 10,500: recording conditions costs about what the second set of rules did.

### Dice, links and attackers

`model/` has one class of draws, one bottleneck, one lossy link, and the attacks on a path.
`adversary/false_offer` is the lying submitter of both, and the rogues were shared before.

- The dice keep two engines. One alone would turn every recorded seed into another run, or cost a swarm
  2.5 KB for each of its links' 43,000 streams. Every seed and scenario draws the plan that it did.
- There were three replayers. The one that is left picks a kind of datagram first, so rare kinds get their turn.
- Floods, crowds and silent servers need real sockets, and forged seals need every key. Each stays where it was.
- The lab's client links still count IP packets, as scenarios have always meant them. Its relays' ports
  and every simulated line count Ethernet's 66 bytes, or 86.
