# Checking neighbours in the simulator

Neighbours had unit tests and lab runs, nearly all with a clean cut. The simulator now draws them too
(`tessera-sim --neighbours`), under every fault that it knows. They are a family of seeds of their own, so
that the old seeds keep their draws.

## The rules

- **P2, and `fresh`.** A client is owed by a chain what it is owed by a path. The clock starts when one and
  the same chain of honest servers has stood: the latest of its links, and the earliest over all chains.
  A link needs the client to know the server. Finding servers is checked by stories, and not by seeds.
- **`stale`.** The first model asked whether any chain, rogues included, could carry anything. It raised
  false alarms: a paused relay wakes, signs for a question that came before a one-way cut, and the answer
  gets through. The rule now is simpler and stricter. A client with no path says `stale` 5 s after the true
  moment at which the last attestation that it took was signed, whatever chains exist.
- **P5** is watched on the wire of each honest server, as on a relay's.
- **Submitting.** No promise gives a time for a chain. The checker allows 5 s to the first relay.

## What the seeds found

| State | Seeds that failed |
|---|---|
| As built | 32 of 500 (10 under the first model of `stale`) |
| With mends 1 to 4 | 11 of 1,000 |
| With 5 to 9 | 2 of 2,000 |

The mends were made in those groups, so there is no figure for each alone. Stories: `tests/attacks/chains_test.cpp`.

1. **A client trusted its relays for as long as polls came back.** An attacker on the path who drops only
   block bytes kept a pool from ever offering its block to a neighbour. A stalled submission now turns the
   client to its chain, and a client that lacks a signed tip polls its neighbours after 1.2 s of no progress.
2. **Answers that came too late to prove anything** (a delay of 1 s each way) still counted as being in reach,
   so the client flapped between `fresh` and `stale` beside a working chain. Reach now ends 1.5 s before the proof.
3. **Under heavy loss** each stray answer made the client drop its guide. It now keeps the chain for 5 s.
4. **A server that started late had only the tip,** so those behind it never got the parents. It now fetches
   up to 15 blocks below its tip when asked. Fetching them at every start would cost 22 MB each time.
5. **One neighbour could hide the loser of a race.** Holdings counted as settled once their tip was held, so
   only the first teller was ever asked for the side block.
6. **A loser waited over a second at each hop,** since it was asked for before the server had it. The server now
   answers again when the block comes.
7. **A carrier whose port had changed** had no working session, and no reason to notice while relays answered.
8. **Receipts that the relays' own path lost** were never sought through a neighbour.
9. **A child waited for ever** behind a parent that had been kept to one unreachable relay.
10. **Both ways for a receipt went to one relay** if the server had two paths to it.
11. **Each new download counted as moving** for its first 0.4 s, so in a run of blocks whose bytes were dropped a client
    never polled its neighbours (seed 171, after a new port had ended its sessions). Now only bytes count.
12. **A new port just after a search** cost a server 2.7 s (seed 192): it greeted nobody for 2 s, and then waited for its
    next round. It now polls a guide whose answer is overdue, and asks again as soon as that session is renewed.
13. **A client that had given up its neighbours** did not greet them for 20 s if its relays answered polls and carried no
    bytes (seed 102011). While it lacks a signed tip and nothing moves, it now greets those too, every 1.5 s.

None of 11 to 13 sends anything while blocks and answers come in time. Each has a story that fails without it.

**Left.** Seeds 100012, 101307 and 102499 missed a deadline once, and passed again before mends 11 and 12, so their cause
is unknown. Seeds 912 and 102011 passed just before those two mends and miss after them, and after 13.

| Seed | What is late | Cause |
|---|---|---|
| 912 | A race's loser, while an attacker delays the relays | As first traced: a download that stands still at a relay asks other holders ever more rarely. |
| 1035 | A race's loser, while relays answer polls and carry no bytes | The same: rounds come 0.7, 1.4 and 2.8 s apart at each hop. Also, a neighbour's denial is not recorded while the header is unknown, so its second answer is ignored, which cost one hop 3 s. Recording such denials was tried, and did not mend the seed alone. |
| 102011 | A tip, after 4 s of tampering with one server's datagrams | Mend 13 is of one cause in its trace. The seed still misses, and the rest is not traced. |

Asking more often whenever a download has no bytes would also do so in a herd, and was not tried.

## The two checkers, rule by rule

They are still two. This is what a merged one must hold. The lab's judges a finished history by spans of time. The
simulator's judges as events happen, and can see disks and datagrams.

| Rule | Simulator | Lab |
|---|---|---|
| P1: every connected relay in 2 s | yes | yes |
| P1: first relay in 2 s plus the uplink's time | the uplink's time for all open blocks; 5 s by a chain | stricter: earlier blocks only; 2 s by a chain too |
| P1: no valid block is rejected | yes | only as a late block |
| P2: bytes and tip in 5 s, by path or chain | yes | yes |
| P3: two holders before `saved` | on disk during that submission | the receipts' own relays held it |
| P3: `saved` within 5 s | yes | yes |
| P3: nothing held is lost | at every start, with rot and rollback | on the disks after the run |
| P4: work and `seq` never fall | excused for a lost disk with no witness | stricter: never excused |
| P4: resynced before advertising | stricter: up to every peer heard throughout | up to the least of the peers |
| P4: a live relay advertises | yes | only through P2 and P8 |
| P4, P5: the announced tip is held, and has that work | yes | yes |
| P5: nothing invalid is held, announced or taken | also on the wire, with side blocks and exact bytes | by the records |
| P6: more work, true work, held | yes | yes |
| P7 | no floods | yes |
| P8: the signed time | within 1 s of the relay's clock | not missing or in the future |
| P8: `stale` in 5 s | stricter: from the last signing | from the loss of every chain |
| P8: not `fresh` 8 s after isolation | yes | yes |
| P8: not `fresh` while a tip is overdue | 5 s from hearing of it | 6 s from its signing |
| P8: `fresh` in 6 s | not within 6 s of a block, or with liars | stricter: excused only while behind; also not `stale` for 5 s |
| A pool's second address stays hidden | yes | not by the checker |
| No crash | also no busy loop | relays' processes |

The rogues are one piece of code for both. The links' queues and the three sources of dice are not: one source would
change what every recorded seed and scenario draws.

## The cap on replays

The replay attacker sends at most 2,000 copies a second for each ordered pair of hosts. Reviewed by reading: where it
replaces the traffic, the real datagrams are still all dropped, so P8 is tested as before. The largest drawn block is
under 300 datagrams, so the cap binds only where copies provoke answers that provoke copies. No promise is checked
less. One thing is: a product that answered each repeat with more than one datagram used to blow the run up, and now
would pass. Nothing in the simulator asserts that bound.

## Framing

Simulated links still count 42 bytes for each datagram, where Ethernet has 66, or 86 over IPv6. With the true figure:

| Tried | Result |
|---|---|
| No change to the product | `ThinUplink` passes. A sweep of rosters and phases over IPv6 at 1 Mbit/s loses 2 datagrams in 1 run of 12: a request is answered as a burst behind a push's last train of 83 ms. `SwallowedUploads` misses its 6.8 s for a pool's 600 KB at 1 Mbit/s. |
| Pace an answer that finds the queue three quarters full | The sweep passes. `SwallowedUploads` still misses: 1 s goes to the relays that get nothing, the bytes take 5.3 s, and about one datagram in 40 overflows, the last two among them. |
| Hold each burst until the queue has room for it | Worse: three stories fail, one of them `HeldLease`. |

So the true figure is not in yet. At 1 Mbit/s the queue holds under ten datagrams, and a relay seems to ask for more at once.
