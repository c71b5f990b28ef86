# client-5103: `fresh` while the tip's parent was missing

- **Found by** a model tester's record of a run under faults.
- **How it showed:** The tip's parent took 16 s on a slow line, and a losing branch of equal work came whole. The client stayed `fresh` throughout.
- **Cause:** Any whole branch counted as complete, also one that could not become the tip. That was [chosen](../deliveries.md#what-failed), and contradicts P8: a client lacks a block until it has every block below its tip.
- **Fix:** Only the tip's own branch counts.
- **Cost:** If the tip's parent is withheld, the client is `stale` until the rival grows, although it has all of the rival.
- **Tests:** `Cases.fresh_while_tips_parent_is_missing`. `CompleteWork.AWholeRivalDoesNotStandIn…` takes the place of a test that demanded the fault.
