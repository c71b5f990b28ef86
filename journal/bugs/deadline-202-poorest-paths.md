# deadline-202: the poorest paths miss deadlines

**Partly open. Found by** `HeavyLoss.ABacklogComesInTime`, and a model tester.

## A round trip of 0.9 s

On real processes, with 1.5 MB:

| Who | Before | Needless | Now |
|---|---|---|---|
| A new client | 5.5 s: hello, join, poll, headers, two trial requests, the rest | The trial | 4.7 s |
| A `submit` with no key or ticket | 3.3 s: hello, join, offer and request, half a round trip for the bytes | The hello and the request | 1.6 s |

**Fix.** Beyond a round trip of 0.4 s a new tip is asked for whole, and an unmeasured uplink pushes the whole block within 0.2 s.
A hello times the path, so the relay no longer asks a far submitter for everything twice. A lease no longer lapses in the round trip in which its holder has nothing left to ask.

**Cost.** Such a push overflows an uplink of under 65 Mbit/s for 0.2 s. A hello's nonce has 44 secret bits instead of 56.

**A submitter's first contact.** With R for the round trip, hello and join took 2 R, so the first byte came after 2.5 R. A client whose block waits now also sends one join without a cookie, beside its first hello.
A join costs 50 us of X25519, so each front takes only 20 of those a second, behind all others. The welcome is no larger than the join, and only a true source gets its pass. The block was then at a relay after 1.6 s.
A welcome that overtakes the cookie times the path in its place. A relay of an earlier release drops such a join, and a flood can use up their budget. The cookie's join then follows as before.

**Open.** A push that overflows the uplink costs further round trips.

A new client needs 5 R and its line's time. In the simulator that is 5.8 s at 0.9 s and 10 Mbit/s.

## 47% loss each way

**How it showed.** In the simulator, 13 of 24 backlogs of five blocks of 1.5 MB took over 5 s.

**Causes.** Seven lost polls in a row ended the use of a relay that was serving. A lost request doubled the wait for its repeat. Lost questions drained the send budget.

**Fix.** Once a line is known to lose over a fifth by itself, requests and questions go twice, repeats do not back off while replies come, a relay may miss twice as many polls, and the budget is four times as large.

**Cost.** Such a client sends up to twice as many requests.

**Open.** 4 of 24 such backlogs are still late, by up to 1.3 s. At 45% a node's upload of 1.5 MB takes 1.1 s in the median, but up to 3.3 s (5.3 s before). After a long cut a client polls each relay once a second, and 72% of those polls get no answer. With three relays it can so need seconds to notice that its path is back.

**Tests.** `FarStart.*` and `HeavyLoss.ABacklogComesInTime`, which failed before. `Cases.far_push_overflows_uplink` keeps its mark, though ten later runs took at most 2.2 s of its 2.7.
- **Also open,** as a model tester showed: if a relay's first address is dead and it does not answer the join without a cookie, the usual join waits for a timer, and `submit` loses 0.2 to 0.5 s. No test has it.
