# deadline-202: the poorest paths miss deadlines

**Partly open. Found by** `HeavyLoss.ABacklogComesInTime`, and a model tester.

## A round trip of 0.9 s

On real processes, with 1.5 MB:

| Who | Before | Needless | Now |
|---|---|---|---|
| A new client | 5.5 s: hello, join, poll, headers, two trial requests, the rest | The trial | 4.7 s |
| A `submit` with no key or ticket | 3.3 s: hello, join, offer and request, half a round trip for the bytes | The request | 2.5 s |

**Fix.** Beyond a round trip of 0.4 s a new tip is asked for whole, and an unmeasured uplink pushes the whole block within 0.2 s.
A hello times the path, so the relay no longer asks a far submitter for everything twice. A lease no longer lapses in the round trip in which its holder has nothing left to ask.

**Cost.** Such a push overflows an uplink of under 65 Mbit/s for 0.2 s. A hello's nonce has 44 secret bits instead of 56.

**Open: P1 for a submitter's first contact on a far path.** With R for the round trip:

| Step | Ends at | Why it is there |
|---|---|---|
| Hello, cookie | R | A join costs the relay 50 us of X25519. Without a proven address, 20,000 forged joins a second would take a core (P7). |
| Join, welcome | 2 R | The gate takes only datagrams that are sealed under a ticket, and keeps no session. Only the relay can make the ticket's secret. |
| The first byte | 2.5 R | The path |

2.5 R is over 2 s from R = 0.8 s on, whatever the block, and the push's 0.2 s make that 0.7 s. So no change of timing can help, but only another handshake:
joins without a cookie from a budget of their own, which any flood would use up, or data in the join's session, which the gate would have to keep. The second would
get the block there in 1.5 R and 0.2 s, which is 1.55 s. So the deadline can be met, but neither was built.
A pool's key and a stored ticket need no join.

On an uplink that the push overflows it misses sooner. At 0.6 s and 20 Mbit/s a model tester saw 2.7 to 3.5 s, where P1 allows 2.7. It was 3.4 to 3.8 s.

A new client needs 5 R and its line's time. In the simulator that is 5.8 s at 0.9 s and 10 Mbit/s.

## 47% loss each way

**How it showed.** In the simulator, 13 of 24 backlogs of five blocks of 1.5 MB took over 5 s.

**Causes.** Seven lost polls in a row ended the use of a relay that was serving. A lost request doubled the wait for its repeat. Lost questions drained the send budget.

**Fix.** Once a line is known to lose over a fifth by itself, requests and questions go twice, repeats do not back off while replies come, a relay may miss twice as many polls, and the budget is four times as large.

**Cost.** Such a client sends up to twice as many requests.

**Open.** 4 of 24 such backlogs are still late, by up to 1.3 s. At 45% a node's upload of 1.5 MB takes 1.1 s in the median, but up to 3.3 s (5.3 s before). After a long cut a client polls each relay once a second, and 72% of those polls get no answer. With three relays it can so need seconds to notice that its path is back.

**Tests.** `FarStart.*` and `HeavyLoss.ABacklogComesInTime`, which failed before. `FarStart.SoDoesOneThatIsStillFurther` and `Cases.far_push_overflows_uplink` are expected to fail.
