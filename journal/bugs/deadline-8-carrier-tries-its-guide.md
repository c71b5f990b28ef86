# deadline-8: a carrier tries only its own guide

**Found by** a model that ran [one-way paths at full size](../pools-under-attack.md). Rank 3. **Open.**

**How it shows.** A node hears only one relay, and can send only to a server that reaches no relay. That server's guide
does not reach the node's relay, though another of its neighbours does. The node is `stale` until the guide happens to change.

**Cause.** `NeighbourSide::hop_toward` has one next hop for all relays.

**Test.** `Carriers.PassOnToTheNeighbourThatReachesTheRelay`, expected to fail.
