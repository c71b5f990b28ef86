# client-50: a false `gap` beside a neighbour that is slow, or busy delivering

**Found by** a model tester. The fix of [client-41](client-41-gap-on-a-lagging-relays-word.md) had missed it.

**How it showed.** In a hijack a client reached a relay that prunes, and a serving neighbour. If either's line carried 2 Mbit/s or less, or the neighbour
needed over 10 s for a block, the client told a gap and said `fresh`.

**Cause.** Only a neighbour's denial waited for deliveries. A busy neighbour also ignores questions beyond the asker's ration, and lets described blocks wait, and
either counted as a default at once. Downloads that starved beside others counted as lies. And 10 s is too short for a large block.

**Fix.** While some relay has not denied a block, it is not given up until neighbours have supplied none for 60 s, or for 10 s if that relay is down.
See [giving up](../giving-up.md).

**Wrong guess.** That the wait alone would do. On a client's line of 0.5 Mbit/s a gap still came after 243 s, from the starved downloads.

**Tests.** `Cases.gap_despite_late_neighbour`, `Gaps.ANeighbourThatNeedsLong*` and `Gaps.NoneIsTold*`. Their settings all gave gaps before.
