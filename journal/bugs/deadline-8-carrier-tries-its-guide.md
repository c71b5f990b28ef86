# deadline-8: a carrier tries only its own guide

**Found by** a model that ran [one-way paths at full size](../pools-under-attack.md). Rank 3.

**How it showed.** A node hears only one relay, and can send only to a server that reaches no relay. That server's guide
does not reach the node's relay, though another of its neighbours does. The node was `stale` until the guide happened to change.

**Cause.** A carrier had one next hop for all relays, and cannot tell that it leads nowhere: the answers do not come by it.

**Fix.** The client can tell. While its polls go unanswered, or its block does not get out, one more poll asks the first carrier
for a *sidestep*: a number that stands for one of that carrier's other neighbours. If that poll is answered, all goes that way.

**Not chosen.** Neighbours could tell each other which relays they reach. A rogue would then draw all that is carried by claiming
every relay, and no such word shows a path that takes polls and drops blocks.

**Cost.** A client with no way sends three polls by carriers where it sent two. Older carriers drop a sidestep, as if it led nowhere.
Only the first carrier takes one: see [deadline-3](deadline-3-never-delivered.md). It has not been run at full size.

**Test.** `Carriers.PassOnToTheNeighbourThatReachesTheRelay`, which failed without the fix.
