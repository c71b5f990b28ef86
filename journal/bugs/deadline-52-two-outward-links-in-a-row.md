# deadline-52: a way with two outward links in a row was not found

**Found by** a model that compared the checker's ways with [what carriers know](../next-hops.md).

**How it showed.** A node heard one relay, and could send only to a server that had other relays.
That server heard the same relay, and could send to a second server that reached it, but did not
hear that server. The node stayed `stale`, and got no block.

**Cause.** A carrier knew only the ways of neighbours that it heard, and sought a one-way path of
its own only if it had no relay and no chain.

**Fix.** While it is asked to carry toward a relay that neither it nor a neighbour reaches, it seeks
one among the neighbours that it does not hear. With all of them heard, a dead relay costs nothing.

A first carrier that does not hear that relay cannot learn the way, and only the client can. But its
sidesteps stood only for neighbours that the carrier heard. Now, where the carrier knows no way,
seven in eight stand for one that it does not hear.

**What is left.** The way is found late, which is
[deadline-53](deadline-53-stale-while-carriers-learn.md).

**Tests.** `OneWayInMany.IsFoundBehindALinkThatAlsoWorksOnlyOutward`,
`TwoCarriers.SoMayASecondSuchLinkBehindACarrierThatHearsNoRelay`.
