# client-47: when a client's start fell, it stored blocks as delivered whose lines were never written

Rank 1. **Found by** a model tester, reading the change to [one record](../deliveries.md), which brought it.

**How it showed.** Nobody read the lines of a new follower. A branch that forked below its first tip took the lead, and it was killed. The first
branch then won after all. The next run said `fresh`, and no run had written a line for the blocks 20 to 23.

**Cause.** `on_first_debt` stores the client's memory at once, ahead of the listener. That was safe while it came only before the first block. It now also
comes when the start falls, and the memory then names blocks that still wait for the listener.

A second fault lay beside it. A memory that was taken just before the start fell could reach the disk after it, and raise the start again for up to a second.
A kill then would skip the blocks between an early tip and the former start.

**Fix.** The record that goes ahead of the listener names only where the debt begins, and no delivered block. A memory from before it is not stored.

**Cost.** A kill within a second of such a fork brings the blocks since the start again.

**Tests.** `Cases.fork_below_start_stores_unread_lines`, `ReporterTest.ADebtThatGoesAheadOfTheListenerCountsNoBlockAsDelivered` and
`ReporterTest.AMemoryFromBeforeTheStartFellDoesNotRaiseItAgain`. All failed before.
