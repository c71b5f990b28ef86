# client-37: a new client's first tip is an old race's loser, and it is `fresh` with holes

**Found by** a model tester.

**How it showed.** The relays were at height 60, and a small block had lost the race for height 20. A new client printed that as its tip, then tip 60 and
`fresh`. Blocks 21 to 59 never came. The tip of a relay that lagged at height 20 did the same, if it was heard second and came first.

**Cause.** The first tip that is heard decides what is owed, but the first block that came became the tip.

**Fix.** A block from before the start is a first tip only if some relay announces it as its own, since the better one may be a lie. The client then
owes all above it. ZeroMQ's first `rawblock` is no such block either.

**Cost.** Beside a lagging relay a new client may fetch all that the relay lacks, as it does when it hears that relay first.

**Tests.** `Cases.first_tip_is_old_loser`, also with `--lagging`; both failed before. `CompleteWork.AnOldRacesLoser*`.

**Two holes in that fix**, found by another model tester: the earlier start reached the disk up to a second after the tip, and a pool's other addresses
never learnt of it. Both are now told before the tip (`--lagging --kill` and `--lagging --hidden`, which failed before).
