# client-48: a relay that claimed the blocks of a gap, and never brought them, made a client `stale` at every survey

Rank 3. **Found by** a model tester. The fix of [client-46](client-46-gap-told-after-holder-returns.md) brought it.

**How it showed.** Two relays had pruned 215 blocks. The third said that it kept them, and answered no question about them. The client told the gap, and
was then `stale` for 2 to 10 s in each survey. A relay is surveyed every 20 blocks, and again whenever it has been out of reach.

**Cause.** Each answer to a survey withdrew the verdicts on the heights that it claimed. The tracker's own withdrawals rest ever longer, and these did not.

**Fix.** A relay's claims reopen a gap the first, second, fourth and eighth time and so on, and then one time in 64. The count ends with the last gap.

**Rejected.** Believing a claim once only. A relay that mends a damaged block says the same before and after.

**Cost.** Such a mended block may come as much later as the gap is old, and at most 64 surveys later.

**Test.** `Anchors.ARelayThatKeepsClaimingTheBlocksOfAGapReopensItEverMoreRarely`, in which all 16 claims reopened it before.
