# operator-3500: a drain made a client of 0.5.0 `stale` at its only relay

- **Found by:** A model tester, on real processes.
- **How it showed:** A client of 8be38202 reached one relay, which drained. It got every block, but was `stale` with `no_answer` for as long as the drain lasted. At a relay of 8be38202 it stays `fresh`.
- **Cause:** Such a client makes its edition even, to say that it has no other relay. When `need` got a field of its own, the relay still read that mark, but compared editions whole. So each reply was `changed`, and the client takes a second copy of an announcement for a replay.
- **Fix:** The comparison leaves that bit out again.
- **Wrong guess:** That the client tripped over the `Draining` message, which it does not know. It was `stale` with those dropped too.
- **Test:** `Admission.AClientOf050ThatMarksItsOnlyRelayIsToldThatNothingHasChanged`. No test in the project runs the old program.
