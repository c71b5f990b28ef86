# deadline-62: two blocks overflowed a home line

**Found by** a model tester, in `whole-network` at a twentieth.

**How it showed.** Blocks-only clients on 50 Mbit/s lost a tenth to a third of many stripes, and took over 4 s.

**Cause.** A lane that had finished one block went on with the next, while its share of the line was given to the first block's other stripes. Requests knew of neither.

**Fix.** The stripes of all blocks share the line, and are slowed when they would overflow it. Requests get what they leave.

**Tests.** `Inflows.OfTwoBlocksAreSlowedToTheLinesRateOnce` and `Inflows.LeaveRequestsOnlyTheRestOfTheLine`.
