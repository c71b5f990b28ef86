# hidden-410: in a hijack, a pool's block in the midst of over 100 foreign ones is not seen

- **State:** Open.
- **Found by:** a model tester.
- **How it showed:** A node that is reached only by `--node-rpc` got 110 foreign blocks, the pool's, and at once another foreign one. After 130 s the relays had none. It gets out if the node is a peer, or pool software gives the block to the bridge.
- **Cause:** Beyond a round's 101 blocks, the collector reads only the tip.
- **Tried:** That reading of the tip, in hidden-405. It would have to read each block's coinbase once.
- **Also:** A block that builds on one which the relays rejected before they were upgraded counts as foreign, if only the node is given it. That is the price of hidden-403.
- **Test:** `Cases.own_block_waits_behind_foreign` with `--buried`, and `Cases.mended_rules_block_stays_in_hijack` with `--to-node`. Both are expected to fail.
