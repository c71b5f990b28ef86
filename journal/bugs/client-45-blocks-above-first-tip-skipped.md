# client-45: a new client skipped the blocks above its first tip, with no `gap`

**Found by** a model tester.

**How it showed.** One relay's disk had filled at height 1,014 of 2,000. A new client heard it first and printed its tip. It then
printed tip 2,000 and `fresh`, and neither a block nor a gap for the heights between.

**Cause.** A second header tree within 10 s counted as a false start, which erased all that the first had made the client owe,
although the user had had a tip. Six things held a part of what was delivered, by pointers into the tree that was replaced.

**Fix.** There is one record of plain values, whose start only falls ([the design](../deliveries.md)). A new client begins again with
a new tree only while it has delivered nothing at all.

**Cost.** A new client whose first block comes from a relay that is far behind fetches all since, and is `stale` meanwhile. `memory` has
format version 3, which earlier releases refuse, and is up to 37 KB larger.

**Tests.** `Cases.new_client_skips_blocks_above_first_tip`, which failed before, `Anchors.AnOldCertificateWithAnOldTip*`,
`Deliveries.FollowTheModel`. The case's `--hidden` passed before too.
