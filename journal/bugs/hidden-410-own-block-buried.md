# hidden-410: in a hijack, a block that only the pool's node was given stayed in

- **Found by:** a model tester.
- **How it showed:** A node that is reached only by `--node-rpc` got 110 foreign blocks, the pool's, and at once another foreign one. After 130 s the relays had none. Nor did a block leave that built on one which the relays had rejected before they were upgraded.
- **Cause:** Beyond a round's 101 blocks, the collector read only the tip. And a rejection counted for all that would ever be built on that block.
- **Fix:** While a round has only foreign blocks and the relays get no further, each later block is read once, also when there is no room to submit. A verdict covers the branch up to the nodes' height at that time. It covers later blocks too, unless the node that the pool's calls go to is on a rejected branch.
- **Wrong guess:** That a silent node does not count. A model tester showed that calls still wait for it (`Cases.rejected_branch_exposes_hidden` with `--busy`).
- **Cost:** If all of a pool's running nodes follow a branch that is truly invalid, and it grows in a hijack, that exposes the address unless the payees tell. The bridge cannot tell this from mended rules.
- **What was left:** A node that is only a peer was not asked for a rejected branch again for ten minutes, and in a hijack that branch then waited.
- **Second fix:** The branch gets one more try for each block that [the pool](../whose-block.md) adds to it, and the payees are no longer read.
- **Tests:** `Cases.own_block_waits_behind_foreign` with `--buried`, `Cases.mended_rules_block_stays_in_hijack` with `--to-node`, `--to-node --peer` and `--child --peer`, and `PeerTest.ARejectedBranchGetsOneMoreTry…`.
