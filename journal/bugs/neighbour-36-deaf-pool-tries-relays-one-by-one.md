# neighbour-36: a pool that heard nothing never tried the one relay that its carrier reached

Rank 1. **Found by** a model tester. The fix of [neighbour-34](neighbour-34-one-way-pool-runs-dry.md) brought it.

**How it showed.** Of eight relays, the only carrier reached one. A block of 0.9 MB took 2 to 39 s, by which relay that was, and for relay 0 it timed out
after 60 s. With four relays dead it took up to 15 s. These are virtual times.

**Cause.** Each round gave the carrier a copy for one relay, and each round is half as fast as the last. Every submission began with the same relay.

**Fix.** Only the first whole copy goes to one relay for each carrier. Later rounds go to all. The same runs take 4.8 s at most.
[Carrying](../carrying.md) says what that costs.

**Test.** `CarryingToOneRelay.APoolThatHearsNothingSoonTriesIt`, which failed before.
