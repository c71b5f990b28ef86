# hidden-3: a block that was already out exposed the hidden address

**Found by** model testers.

**How it showed.** A block had come to the hidden address and was the tip. Pool software then submitted it,
and 3 s later it was offered from that address. A restart forgot that an address was exposed.

**Cause.** A submission counted only what arrived after it had begun. The exposure was kept in memory.

**Fix.** A submission starts from what the user has had: a block that has come, or is on the tip's chain, is
out. The number of blocks that have left from an address is kept in `hidden/ADDRESS/exposed` below `--state`,
so the trouble is told again after a restart, and that address is used before one that is still hidden.

**Tests.** `Cases.hidden_exposed_by_known_block`, `Cases.hidden_exposure_outlasts_restart`.
