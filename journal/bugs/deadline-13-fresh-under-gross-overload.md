# deadline-13: under gross overload a client stays `fresh` too long

**Found by** `SmallCrowd.MoreThanThePortsCarryShowsInEveryFigure`, once crowds were checked for wrong answers under P8. Rank 2. **Open** in part.

**How it shows.** The ports are given ten times their capacity, and their relays believe them three times as fast as they are.
A client said `fresh` for 7 s or more after a relay in its reach had announced a block that it lacked. P8 allows 6 s.

**Cause.** In the one that was traced, only two of eight relays had the block, and their ports dropped the notices and polls. The
client heard of it 2 s late, and counted its 4.5 s from then, while the other relays vouched for the old tip. A relay that is
polled only every third second does the same with one lost notice and no overload.

**Fix.** A block dates from its relay's last answer without it. Relays that do not announce it within 1.5 s then vouch for no longer
than 4.5 s from that answer.

**Cost.** Such a block, if it takes over 1.5 s, may show as a moment of `stale`.

**What is left.** The crowd still shows it for some clients, one of them for 12 s; that one was not traced. No rule can help a client
to which the ports drop all word of the block, and the checker counts a path through such a port as whole.

**Tests.** `SeldomPolled.ARelaysBlockIsNotTakenForNewWhenItIsHeardLate`; four of its six phases failed before. The crowd's is expected to fail.
