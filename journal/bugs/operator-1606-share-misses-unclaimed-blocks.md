# operator-1606: a pool's share could lie above its range

- **Found by:** the author of [the ranges](../whose-block.md), by reading.
- **How it showed:** A pool gives a block only to its node. If another pool's node brought it to the relays first, or only neighbours offered it, it counted toward neither end of its miner's share.
- **Cause:** One figure served as the upper end and as what alerts go by. A true upper end would make each tiny pool's silence a critical alert.
- **Fix:** There are three figures. `most_mining_percent` adds every block that no pool claims, once for a whole incident. `mining_percent` keeps its value and is called what it is, an estimate. The alert says "about" where it said "up to".
- **Not done:** A better estimate, from which pool's node showed a block first by the pools' reports.
- **Test:** `Shares.TheUpperEndHasEveryBlockThatThePoolMayHaveMined`. A pool with 40% had a range of 0 to 10%.
