# deadline-10: the first tip after a deep fork waits for the coin database

**Found by** `age_bench`: 6 s after a fork of 200 full blocks. Rank 3. **Open.**

**Cause.** Before it validates a child of the tip, `CoinState::keep_up` brings the whole way from the database to the tip into memory.
After a deep fork that way is too long, so it first moves the database: back along the old branch, and on along the new one.

**The fix that was not built** is in [the coin database's journal](../coin-database.md#views): validate on the merged layers
meanwhile. They are tied to the database's fork point, which moves.

**Also under this name.** A restarted relay that is short of CPU is overdue, and `scale/new-clients` had two clients late by under 20 ms. Neither has a test.

**Test.** `DeepFork.TheFirstTipAfterItDoesNotWaitForTheDatabase`, expected to fail. With 8 ms for each read of the log it took 5.3 s.
