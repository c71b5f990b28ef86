# operator-620: a pool was shown as the miner of blocks that its node had only heard

- **Found by:** A model tester.
- **How it showed:** A pool mined 1 of 60 blocks, and its bridge brought the rest first. Its crash was an incident with all mining power.
- **Cause:** Each first offer under a pool's key counted as mined by it, as did each block that it reported to have had before the relays.
- **Fix:** A pool's offer can disclaim a block, and its reports then count the block from its delivery. A bridge with `--rpc` claims what comes by that port, and its nodes' blocks with the same payees. No refill, carried block or offer to a lagging relay is claimed.
- **Cost:** The mark is the highest bit of the offer's round trip. A relay of an earlier release takes that for 1 s until it has measured the path, so upgrade the relays first. A pool with `--rpc` whose software never submits there has no share.
- **Left as it was:** A bridge without `--rpc` has nothing to tell its pool's blocks by, and claims all that it brings first. Otherwise that pool's hijack would raise no alert of mining power.
- **Test:** `Cases.pool_credited_with_foreign_blocks`.
- **Open,** as a model tester showed: a pool whose payees change, and that gives a block to its node just before the bridge, gets no share for it. The node's copy is offered as unclaimed, and nothing claims it later. This came with the fix (`Cases.pool_that_submits_twice_has_no_share`, expected to fail).
- **Tried:** [a later claim](operator-620-later-claim.patch). It is unfinished: `Runner::submit` must still call `count_as_mined` for a claimed block. Without that call the case fails, and with it nothing has been run.
