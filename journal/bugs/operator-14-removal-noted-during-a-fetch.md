# operator-14: a relay that was still fetching editions took a stolen key back

Rank 2. **Found by** a model tester, trying to break the fix of operator-1.

**How it showed.** After an emergency removal a relay lost its data directory. It was 52 editions behind and 100 ms from its peers. When it had
caught up, it accepted the removed member's stolen key.

**Cause.** It noted which keys the removal meant after 3.5 s of hearing all peers. Editions come one a round trip, so it was still on its file's.

**Fix.** Each peer's own question for the next edition shows its serial. The note waits until each has shown one, and none is higher.

**Test.** `Cases.removal_noted_during_fetch`, which fails without the fix.
