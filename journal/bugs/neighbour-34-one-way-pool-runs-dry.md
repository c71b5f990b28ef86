# neighbour-34: a hijacked pool's blocks stopped after about 25 through one volunteer

Rank 1. **Found by** a model tester.

**How it showed.** With eight relays and one carrier, a pool on one-way paths sent each 0.9 MB block about five times. After 19 to 27 blocks
no more were saved, and the pool sent the volunteer 12 GB in 170 s.

**Causes.**

1. A wide uplink answered every relay's requests, although all went through one carrier. A pool that heard nothing pushed a copy for each relay.
2. The carrier's ration for uploads, 78 MB at once, did not tell a new block from anything else.
3. Each request that got no answer was answered again in full.

**Fix.** See [carrying](../carrying.md). One relay at a time gets bytes that a volunteer pays for, and samples that are not acknowledged back off.
A new block with real work has room of its own at the carrier. What a volunteer uploads for others counts toward its daily budget.

**Tests.** `Carrying.*`, `CarryingOnATinyBudget.*` and `Cases.one_way_pool_runs_dry`, which all failed before.
