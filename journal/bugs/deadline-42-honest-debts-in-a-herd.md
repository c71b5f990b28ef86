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

**Left as it is.** A request that goes back for a debt whose refund is still on its way comes forward only when it is repeated.

**Test.** `Downloading.ARequestThatAFarRelayIsAboutToServeStays` failed before.
