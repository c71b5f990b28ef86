# neighbour-6: strangers could use up a volunteer's budget, greetings and carrying

**Found by** the authors of the serving port, who recorded it as a limit.

**How it showed.** In `tests/edge/neighbours/strangers_test.cpp`, 30 networks of one IPv6 allocation left another client no block data, and 1,100 took its place as a
watcher. 5,000 forged greetings or carried questions left none for anyone. It was not reproduced on separate processes.

**Cause.** Every /48 had a share of its own, and all unproven senders shared one ration.

**Fix.** `Usage` counts each network as having had at least a quarter of its /32's usage, and `Places` displaces by allocation first. Greetings and carried questions from a
network that has watched the port in the last hours have rations of their own. Every client watches all its neighbours once a relay is out of reach.

**What is left.** A first datagram with a forged source is the same as a true one. So a flood still makes a first session a matter of luck, and one that names a
network spends that network's share. Strangers with real addresses in N networks or allocations still get N shares.

**Cost.** Honest clients in an attacker's /32 share its lot. Greetings may take 4% of the cap, and carried questions 10%.

**Tests.** `Budget.OneIpv6AllocationLeavesSomeToOthers`, `Strangers.OneIpv6AllocationDoesNotTakeAWatchersPlace`, `Strangers.ForgedSourcesLeaveGreetingsAndCarryingToNetworksThatHaveWatched`.
