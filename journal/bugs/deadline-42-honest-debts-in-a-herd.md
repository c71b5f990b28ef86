# deadline-42: honest nodes ran into debt at the end of a herd

Rank 2. **Found by** `scenarios/flood/ambush-after-restart.toml` at full size in virtual time, seed 5301. **Fixed.**

**How it showed.** Two of 14,350 clients took 7.6 and 7.7 s for the first block, where all others took 3.7 s at most. Each waited from 3 s on for its last few datagrams.

**Traced** by logging every honest request's place, in a run of one block with the same crowd. 152 requests were put back by up to five places, behind the crowd's oldest.
Three such runs at a tenth had one between them, which is why [deadline-1](deadline-1-crowds.md) had ruled debts out.

**Cause.** A client added a far relay's round trip to the wait that it had been promised, though the promise had already made that trip. As the queues drained,
it therefore moved requests that were about to be served. The withdrawal came too late, and both relays sent the bytes. Three or four of those are over a share.

**Fix.** Staying costs only the rest of the promise. In the traced run:

| | Before | After |
|---|---|---|
| Honest requests put back; behind a junior | 152; 56 | 1; 0 |
| Requests and withdrawals for each client | 18.3 | 12.1 |
| KB for each client | 1,672 | 1,613 |
| Time-to-all, s | 3.94 | 3.84 |

**A sibling.** `Crowds.PortsStayUsefulAfterAHijack` then had 89.7% where it asks 90. Its trace showed 3% of the data sent twice. Requests were served after about 60% of their promised wait,
since others withdrew, and some were moved just then. So a promise now runs down at twice the speed, for its first 0.4 s.

| `--crowd hijack-end --port true`, seeds 18 to 21 | Time-to-all, s | Sends for each client and block |
|---|---|---|
| The first fix alone | 8.82, 9.54, 8.87, 9.32 | 104 |
| Twice the speed for 0.4 s (chosen; on later code) | 8.60, 9.44, 8.86, 9.54 | 103 |
| Twice the speed throughout | 8.61, 9.49, 8.76, 9.49 | 102 |
| Three times, which the trace does not bear out | 8.68, 9.31, 8.71, 9.51 | 101 |
| Twice, and a poll's answer shortens no wait. That would hide a drained relay from a herd. | 8.50, 9.43, 8.92, 9.21 | 100 |
| Moving for 100 ms of gain, and never in the last two round trips | 8.84, 9.58, 8.88, 9.44 | 105 |
| A backlog takes all queues for equal | 8.87, 9.75, 9.05, 9.75 | 98 |

Twice the speed throughout was chosen at first, and kept juniors at the busiest relay. A tenth of `crowd-modest` took 4.7 and 4.9 s with it, 4.3 with no haste, and 4.4 and 4.5 as it is now.
`Crowds.PacketsAt70PercentReachNearlyAll` failed with it, at 94% against 99.

These gains are hardly larger than the differences between seeds, and the hijack's test still has only a point or two of slack.

**Left as it is.** A poll's answer gives the wait for a new block, which draws a backlog's requests to queues that are no shorter. A request that goes back for a debt whose refund is still on its way comes forward only when it is repeated.

**Test.** `Downloading.ARequestThatAFarRelayIsAboutToServeStays` failed before.
