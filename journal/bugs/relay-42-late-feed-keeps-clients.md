# relay-42: a front with a late feed kept its clients stale

**Found by** a model tester.

**How it showed.** With a steady round trip of 250 or 420 ms on one front's feed, all its clients went `stale` and stayed, beside two sound fronts.
With 0 or 700 ms none did.

**Cause.** A lease allowed a round trip of 500 ms, and an announcement's freshness one of 150 ms. Between the two a front answered polls, and proved nothing.

**Fix.** While another front is timely, the slow path gives a late one a lease of only 150 ms, which has ended when it comes. One stall costs a front nothing,
since its next lease is in time.

**Test.** `Feed.AFrontWhoseFeedStaysLateKeepsItsClientsOnlyIfNoOtherIsTimely`.
