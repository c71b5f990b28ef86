# deadline-37: in a run of blocks, one waited behind all the later ones

**Found by** `LongRun.OfBlocksTakesHalfOfAFarLinksRate`, after a change of timing.

**How it showed.** On 5 Mbit/s, the 13th of 150 blocks reached the relay 4 s late.

**Cause.** A sample of it had been queued before its relay got the lease. Samples yield to pushes, and while it waited the relay's requests for that block were refused.

**Fix.** The holder's request takes its own waiting samples out.

**Test.** That story.
