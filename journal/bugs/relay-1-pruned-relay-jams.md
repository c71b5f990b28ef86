# relay-1: a relay with `retain_blocks` took no block after a restart

**Found by** two model testers.

**How it showed.** After a plain restart the relay fetched 120 old race losers from a peer that keeps
everything, and then held no new block. One such loser set `held_back_because` for good.

**Cause.** The losers' parents counted as validated but had been pruned. The store could never judge them, so
they stayed in the quarantine as sound blocks, and when it was full the newest sound block went: each new tip.

**Fix.** The inventory knows the store's base. A block that forks below it is not wanted, is dropped from the
quarantine, and is deferred when offered. A full quarantine drops deep forks first, then recent ones, and the
tip's descendants last. A relay whose peers' chain forks below its base says so as the reason for being
behind.

**Cost.** The two relays' checksums still differ, so each start costs one reading of the peer's headers.

**Tests.** `Cases.pruned_relay_jams_on_old_side_blocks`.
