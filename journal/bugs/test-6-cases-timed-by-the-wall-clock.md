# test-6: the cases timed their waits by the wall clock

**Found by** `Cases.retried_block_given_up`, which took 62 s and found that over 66 s had passed. Another case missed a tip in the same run.

**Cause.** The virtual machine had been paused, and its wall clock then stepped forward. One such step measured 16 s. It ended every wait that was under way.

**Fix.** Waits and durations use the monotonic clock, as the programs do. No limit has changed.

**Wrong guess.** That a change of where a new client starts had lost that tip. The case passed 28 times of 28, on commits before and after.
