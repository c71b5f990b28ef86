# client-46: a `gap` was told after its holders were back, and `fresh` came before the blocks

**Found by** a model tester.

**How it showed.** A client that was catching up reached only a lagging relay for 25 s. With all relays in reach again it told of a gap
from 8 to 204, said `fresh` while it lacked 190 blocks, and then fetched them.

**Cause.** A block that was given up stayed marked so, and was told as a gap only once a later block had come, with nobody asked again.
Gaps that were being sought did not count against freshness.

**Fix.** The verdicts are one set of heights beside the record. A verdict ends when it is withdrawn, when the best chain changes below it,
or with the branch that it was about. A gap is told only over verdicts that stand. A gap with no verdict is sought, and the client lacks it
until the blocks come or are given up again. With hidden addresses, the user seeks what any address seeks.

**Cost.** A client with a gap is `stale` for as long as it asks for those blocks again.

**Tests.** `Cases.gap_told_after_holder_returns`, which failed before, `CompleteWorkWithAHole.*`, `Deliveries.FollowTheModel`.
