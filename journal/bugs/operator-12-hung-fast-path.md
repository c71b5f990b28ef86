# operator-12: a relay whose fast path hung said that it was ready

**Found by** a model tester. Rank 2.

**How it showed.** With `tessera-fast` stopped by a signal, every client went `stale`, while `status` exited
with 0 and no alert could fire.

**Cause.** Readiness was the slow path's view alone.

**Fix.** The thread that answers polls stamps the shared memory at least twice a second. With a stamp over 3 s
old the relay reports itself silent, and says why, so `TesseraRelaySilent` fires.

**Rejected.** Killing the child: after a pause of the whole machine the supervisor cannot tell which of them stood still.

**Test.** `Cases.ready_while_fast_path_hangs`.
