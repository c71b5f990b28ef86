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

Seeds 912, 1035 and 102011 then still missed P2:

14. **A download that got no answer asked other holders ever more rarely,** 0.7, 1.4 and 2.8 s apart at each hop. It is now in
    doubt after two unanswered requests. The sign is silence and not a lack of bytes, since in a herd relays answer with their queues.
15. **A neighbour's second answer was ignored** if its denial had come before the header, or if it had since passed on
    another relay's holdings. The side blocks that were asked of it are now remembered. Taking any first description
    would be simpler, but three rogues could then push the true download out.
16. **A race's loser adds no work,** so a client whose port had changed never renewed its sessions for it.

14 and 15 together mended 912 and 102011, and 16 mended 1035.

## A hundred thousand seeds

With those mends, 3 of 100,000 fresh seeds without neighbours failed, and 127 of 100,000 with them. All but one were
deadlines; [the checker's entry](checker.md) has that one. Once links counted true framing, 67 of the 127 still failed. The causes:

17. **Offers that left in one instant had one nonce,** and a server took all but the first for a loop.
18. **Copies of one receipt used up a waiter's allowance,** also by going round between two servers.
19. **A restarted server passed no offer up until it had the body,** which the carrier below had dropped once the block was saved.
    A header in the tree is now enough.
20. **A stalled submission did not greet neighbours that had been given up.**
21. **A neighbour that had had no news to tell was never asked for a block.**
22. **A server described a block as a lying relay had,** so those behind it refused true bytes. It now works the description out.
23. **A search began at its slow pace** if a request had gone unanswered long before, while the relays were in reach.
24. **A relay asked for an upload from the address of the first offer,** even when only another one worked.
25. **A dead session was not renewed** while polls came sooner than the timeout of a path that had been slow.
26. **Two near peers that sent no bytes took turns,** and a far one was never asked. Each timeout of an unanswered download now counts against its source.
27. **A search for a chain renewed only the guide's session,** so a new port at the start of a hijack cost up to 2 s.
    Polling all that are searched took the brief spells of `stale` from 18 to 9, in 208 seeds that had failed.
28. **A restarted server could not upload a block that it had fetched again,** when the relays had lost it.
29. **A client never returned from reading headers** after one page with a false height: 4 seeds in 150,000 did not end.

The others were made in groups, so there is no figure for each alone.

| Fresh seeds that failed | Without neighbours | With |
|---|---|---|
| After mend 16, by the old checker | 3 of 100,000 | 127 of 100,000 |
| After mend 26, by the merged one | 5 of 100,000 | 95 of 100,000 |

Three of those last 100 did not end (mend 29). Two were storms of replays between a relay and a pool
(mend 35, and 45070218 below). One was `fresh` for 2 ms too long. The rest were late.

## The seeds that still failed

Of those 100 seeds and five more, 49 still failed after mend 29. They were grouped by their traces, and each mend has fixed seeds
in `tests/lab/sim/seeds_test.cpp`. The last column counts the 105, some of which pass or fail by chance after any change.

| | Cause | Mend | Failing |
|---|---|---|---|
| 30 | **A relay claimed a half that it never heard at once:** a lost peer counts for 2 s, and another came meanwhile. A client stayed `fresh` on that. | An isolation ends once half have answered again. | |
| 31 | **A rogue could keep receipts from a submitter for good,** by passing its nonce on first. The honest copy was taken for a loop. | The offer still goes up once, but receipts go down each way. | |
| 32 | **A server told of a tip whose parents it did not list yet.** The watcher gave the tip up for 10 s. | It lists the ancestors of the best signed tip. | |
| 33 | **A server carried a block that had just come down,** so nothing ended that, and its own child block waited 10 s. | It does not. | |
| 34 | **A search began up to 0.45 s late at each hop,** and greeted only after a further timeout. | It begins when an answer is overdue, greets at once, and asks again in any renewed session. | |
| 35 | **A client's replayed question drew 16 pages of headers each time.** | The table of recent seals covers clients too. | 32 |
| 36 | **Receipts were asked of the same two relays,** dead or not. | The second is drawn. | |
| 37 | **A neighbour was blamed for a tampered relay path,** and each new download then failed before it was forgiven. | It is forgiven when a relay alone spoils a segment. | 25 |
| 38 | **A carrier sought its next hop only after its relays' head start.** | It seeks it from the offer on. | |
| 39 | **A block that the relays had lost stayed in servers' stocks,** since one that submitted nothing ignored requests for uploads. | It answers them while it passes offers on. | 22 |
| 40 | **Several blocks through one neighbour took turns in one place.** | A network may use free places, and yields them to another at once. The counts are with that; what was kept is [three places for each](rogues.md), made at the same time. | 18 |
| 41 | **A server had nothing to tell of its tip,** if a relay had announced a successor that was then lost. | It keeps that announcement. | 18 |
| 42 | **A notice alone turned `isolated` into `fresh`,** during a cut of the way to the relay. | The proof must come from a time when the relay heard half. | 18 |

Fresh seeds found 41 and 42. Of 12,000 more with neighbours, 13 failed before these mends and 7 after, four of which had passed
before. So few do not prove a lower rate. Of 6,000 without neighbours none failed.

Wrong guesses: keeping superseded announcements did not mend 41 by itself, since the two had also arrived out of order.
A story for 31 passed without the mend, and was dropped: only a child block's offers leave for all neighbours in one instant.

**Left.**

| Seeds | What is late | Cause |
|---|---|---|
| 45009379, 45040539, 45076325 | A client says `stale` for under a second | The search along several servers ends just after its last proof. |
| 45084145 | A block by a chain | Each server's relays answer and take no bytes, which costs it 0.5 s to find out. |
| 45038340, 45072766, 751394 | A block down a chain | Hops take up to 2 s. In the first, reads of headers from relays that answer late come before the neighbour's. |
| 45057569, 45097042 | An upload after a cut | Requests for a parent get `busy`. Probably the lease goes to a relay that has only deferred its child. |
| 49008609 | A block by a chain, by 6 s | With one relay nothing is ever saved, and repeated offers and receipts overflow the top server's line. Mend 31 adds to them. |
| 49007599 | A block, by 4 s | True bytes from every relay are refused, probably by a lying relay's digests. |
| 45070218 | A storm is reported | A pool's blind push alone sends 1,600 datagrams a second, and each draws a replay. |

44060390, 44094510, 45014837, 45014839, 45019992, 45023540, 45058460 and 45090568 are late too, and were not traced to a cause.

## Replays

The replay attacker was capped at 2,000 copies a second, because two of them doubled each other's traffic. That hid
any amplification by the product. Now a datagram draws one copy however many attackers see it, and reaching the cap between
two honest machines fails the run. `Replays.*` also repeats each kind of datagram 1,000 times and counts what is sent.

- A request between relays, for bytes or headers, drew its whole answer each time, 17 datagrams for one in the story, wherever the gate is not loaded.
- A serving port remembered only the last seal, so two datagrams in turn were each answered. The story missed that at
  first, since it repeated one. Seed 41033479 found it.

Both now use the fast path's table of 1,024 recent seals. An attacker who has recorded many more than that can still
push them out. What leaves a serving port is then bounded by the sender's ration.

## Framing

Simulated lines counted 42 bytes for each datagram, where Ethernet has 66, or 86 over IPv6. With the true figure:

| Tried | Result |
|---|---|
| No change to the product | A sweep of rosters and phases over IPv6 at 1 Mbit/s overflows in 1 run of 12: a request is answered as a burst behind a push's last train of 83 ms. |
| Hold each burst until the queue has room for it | Worse: three stories fail, one of them `HeldLease`. |
| Pace an answer that finds the queue three quarters full | Kept. The sweep passes. `SwallowedUploads` missed its 6.8 s in a first try of this, and passed in the second, on later code; what made the difference was not traced. |
