# deadline-52: a way with two outward links in a row is not found

**Open. Found by** a model that compared the checker's ways with [what carriers know](../next-hops.md). No run of a scenario has shown it.

**How it shows.** A node hears one relay, and can send only to a server that has other relays. That server hears the same relay, and can send to a second server that reaches it, but does not hear that server.
The node stays `stale`, and gets no block.

**Cause.** A carrier knows only the ways of neighbours that it hears, and seeks a one-way path of its own only if it has no relay and no chain.

**Why it is open.** Servers would have to seek one-way paths to every relay that they are asked to carry to. With one relay dead, nearly all of them would search for as long as that lasts.

**Test.** `OneWayInMany.IsFoundBehindALinkThatAlsoWorksOnlyOutward`, expected to fail.
