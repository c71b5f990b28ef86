# deadline-53: a one-way client is `stale` while its carriers learn their ways

**Open. Found by** a story written for [deadline-49](deadline-49-one-way-in-many.md).

**How it shows.** A node hears one relay, which one server in 24 reaches, and it cannot send to that server. If the hijack takes all those paths at once, the node says `stale` for a moment,
until 0.8 s past the checker's bound. That happened with the server at 5 of 12 places.

**Cause.** A carrier misses a seldom polled relay only when it is first asked to carry to it, and has its neighbours' word a second later. The node tries it again after 3 s.

**Why it is open.** The answer errs on the safe side. To know sooner, servers would poll every relay three times as often, or watch all neighbours in peace.

**Test.** `OneWayInMany.IsFoundBeforeTheClientGoesStale`, expected to fail.
