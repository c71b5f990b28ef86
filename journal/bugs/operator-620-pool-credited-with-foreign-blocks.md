# operator-620: a pool was shown as the miner of blocks that its node had only heard

- **Found by:** A model tester.
- **How it showed:** A pool mined 1 of 60 blocks, and its bridge brought the rest first. Its crash was an incident with all mining power.
- **Cause:** Each first offer under a pool's key counted as mined by it, as did each block that it reported to have had before the relays.
- **Fix:** A pool's offer can disclaim a block, and its reports then count the block from its delivery. A bridge with `--rpc` claims what comes by that port, and its nodes' blocks with the same payees. No refill, carried block or offer to a lagging relay is claimed.
- **Cost:** The mark is the highest bit of the offer's round trip. A relay of an earlier release takes that for 1 s until it has measured the path, so upgrade the relays first. A pool with `--rpc` whose software never submits there has no share.
- **That was a guess,** as a model tester showed. A pool whose payees change, and that gave a block to its node just before the bridge, got no share for it. A bridge without `--rpc` claimed all that it brought first.
- **Second fix:** [A share is a range](../whose-block.md), and the payees are not read. A block that comes to `--rpc` after the node's copy is claimed in the pool's next report. Stored overviews have a second layout, and the first still opens.
- **Tests:** `Cases.pool_credited_with_foreign_blocks` and `Cases.pool_that_submits_twice_has_no_share`, which failed before; `Shares.*`, `Record.OfRelease050OpensWhole`.
