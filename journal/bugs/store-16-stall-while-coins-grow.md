# store-16: a block took 4 s while the coin set grew

Rank 3. **Found by** a model tester's script, which adds 128,000 coins with each block, back to back.

**How it showed.** One or two blocks in 235 took 5 s at one relay, and `submitblock` said `inconclusive`. The median was 0.18 s.
It is [the stall](../coin-database.md#a-block-that-took-4-s) that was seen before and never traced.

**Cause.** A block waits when the coin database is eight batches behind, and needs only one of them written. It waited on the writer's
lock, which the writer takes again at once after each batch. So it waited for all eight. A stack dump during the stall showed that.

**Wrong guesses.** That a recent fix had brought it, by the floor's sync or the checks of new tables; and, since the stall was 5 s,
the scrub's first rest. Reading each table back only makes the writer fall behind sooner.

**Fix.** The block waits for the database to move, and not for the lock. In one run of the script, on a busy machine, the worst block then took 0.67 s.

**Test.** `SlowDatabase.ABlockWaitsForOneBatchAndNotForAll`, which fails without the fix.
