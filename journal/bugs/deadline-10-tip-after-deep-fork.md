# deadline-10: the first tip after a deep fork waits for the coin database

**Found by** `age_bench`: 6 s after a fork of 200 full blocks. Rank 3.

**Cause.** Before it validates a child of the tip, `CoinState::keep_up` brings the whole way from the database to the tip into memory.
After a deep fork that way is too long, so it first moves the database: back along the old branch, and on along the new one.

**Fix.** When such a branch wins, the database's position at that moment is kept, as a RocksDB snapshot. Searches go on from there, through the
merged layers, whose fork point so stays the same, while the database changes over in the background. After 100 more blocks they wait as before,
so that a backlog cannot outrun the database.

**Also under this name.** A restarted relay that is short of CPU is overdue, and `scale/new-clients` had two clients late by under 20 ms. Neither has a test.

**Test.** `DeepFork.TheTipsAfterItDoNotWaitForTheDatabaseAndAreJudgedAlike` holds the database's writer, and fails without the fix. It
replaces a test that measured the time.
