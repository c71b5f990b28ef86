# store-23: an old side block started over for each new tip, and held up the floor

**Found by** a model tester.

**How it showed.** A relay never got the loser of a race 600 blocks deep while new blocks came, and read its log without end. After a
restart it was silent, "writing its work floor to disk", for as long as the search for that block's inputs took.

**Cause.** The store kept one interrupted search, which the interrupting block replaced. The floor is written by the worker
that validates, and did not interrupt it.

**Fix.** Up to four searches are kept. A write of the floor that the tip waits for interrupts a side block.

**Cost.** None measured.

**Tests.** `Views.ASideBlockGetsThroughBetweenTheBlocksThatInterruptIt` and `Cases.floor_waits_behind_side_block`. Both failed before.
