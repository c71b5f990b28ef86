# operator-151: an emptied relay was ready before it had the side blocks

**Found by** a model tester.

**How it showed.** Two relays were emptied in turn, the second once `status --wait` had passed at the first. Up to 13 of
20 saved losers were on no disk afterwards.

**Cause.** Readiness waited only for the best chain. Old side blocks are found by a later comparison of headers, which
counted as done when it began, and which a new tip could cut short.

**Fix.** After a start a relay is ready only once it has compared its blocks with each peer's, and lacks no side block
that one may have (`mesh/audit.h`). After a loss of data it waits without limit, and otherwise for 5 s after the last
block. A peer that was away for 10 s is compared again. Announcing waits for none of this.

**Cost.** An emptied relay that loses a peer in the middle of its refill is not ready until that peer is back or
removed.

**Tests.** `Refill.*`.

**A fault of the first fix,** found by another model tester: a restart ended the wait. The awaited peers are now stored
(`Cases.restart_in_refill_loses_side_blocks`).
