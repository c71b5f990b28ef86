# deadline-39: a replayed poll drew more than one datagram

**Found by** `Replays.DrawNoMoreThanOneDatagramEach`, after a change of timing.

**Cause.** The slow path answered the riders of each copy of a poll. And a carrier passed each copy of a carried question on, at each of up to eight hops.

**Fix.** Both drop copies.

**Test.** That story, which failed for each.
