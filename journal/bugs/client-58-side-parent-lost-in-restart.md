# client-58: a side block whose child had come before a restart was never fetched

**Found by** `tessera-sim --rogues --seed 830003192`, the only seed of about 80,000 with a block that was never delivered. Fixed.

**What showed.** A client had the second block of a losing branch, and was stopped 40 ms before the first arrived. After its restart it never asked for that.

**Cause.** An announcement names only the end of a side branch. The walk down from there stopped at the first block that was not wanted, which was that end.
The record of deliveries knew of the gap, but is searched only along the best chain.

**Fix.** Each block of a named branch is wanted, down to the best chain or the fork window.

**Wrong guess.** That the seed's withholding rogue had a part in it. The test has none.

**Test.** `Return.ASideBlockIsFetchedThoughItsChildCameBeforeTheRestart`, which failed before.
