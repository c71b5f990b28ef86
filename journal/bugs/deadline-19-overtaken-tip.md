# deadline-19: a tip that was overtaken on its way did not end freshness

**Found by** `tessera-sim --rogues --seed 530007852`. A wrong answer (P8). Fixed.

**What showed.** A client said `fresh` for 9.8 s after it had heard of a block that did not come.

**Cause.** A neighbour brought a relay's announcement of height 10 just before that relay's own notice of height 8. The client kept only tips with more
work than the relay's last. Height 10 did not connect, so it counted as a bare claim, and the other relays' answers went on proving freshness.

**Fix.** Such a tip takes its place by work, with the times of the one that overtook it. **Cost:** none.

**Test.** `Staleness.ATipThatWasOvertaken*`, which failed before.
