# hidden-174: a kill could lose the record of an exposure

**Found by** a model tester, by reading.

**How it showed.** With slow syncs, a bridge that was killed just after its block had left did not
say `exposed` after its restart.

**Cause.** The file was written after the block had left.

**Fix.** The file is made before the first block leaves, which waits up to 250 ms for its sync.

**Wrong guess.** The first fix synced it on the client's thread, so a stalled disk held the block.

**Cost.** That wait, once for each address. A power cut during a longer stall of the disk can still
lose the record.

**Test.** `Cases.hidden_exposure_outlasts_kill`.
