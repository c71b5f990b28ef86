# operator-1606: a pool's share can lie above its range

- **State:** Open.
- **Found by:** the author of [the ranges](../whose-block.md), by reading.
- **How it shows:** A pool gives a block only to its node. If another pool's node brings it to the relays first, or only neighbours offer it, it counts toward neither end of its miner's share. So an alert can understate the mining power that is cut off.
- **Fixes weighed:** An upper end with every block that no pool claims is a true bound, but makes each tiny pool's silence a critical alert. A signed share of dark mining power needs this settled first.
- **Test:** None yet.
