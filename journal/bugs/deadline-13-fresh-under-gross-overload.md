# deadline-13: under gross overload a client stays `fresh` up to 2 s too long

**Found by** `SmallCrowd.MoreThanThePortsCarryShowsInEveryFigure`, once crowds were checked for wrong answers under P8. Rank 2. **Open.**

**How it shows.** The ports are given ten times their capacity, and their relays believe them three times as fast as they are.
A client said `fresh` for 7.3 and 8.0 s after a relay in its reach had announced a block that it lacked. P8 allows 6 s.

**Cause.** Not traced. The checker counts a path through a port that drops most packets as whole.

**Test.** That one, expected to fail.
