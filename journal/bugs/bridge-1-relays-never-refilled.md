# bridge-1: the relays never got a block that one relay had once shown the bridge

- **Found by:** A model tester.
- **How it showed:** After a split or a restore, the live relays stayed at height 2 of 21, while the bridge said
  `fresh`.
- **Cause:** A block in the bridge's own view was taken for one that the relays have.
- **Fix:** `Refill` compares the tips that the answering relays hold now with the best chain, and takes what they
  lack from the node. It searches downwards by receipts where a tip is unknown. A first version started whenever
  the node was ahead, and asked needless questions; it now looks at the block on which the new ones build.
- **Cost:** Up to 256 MB more in flight. A relay that lags beside two current ones is not refilled, so that one
  liar cannot draw the chain from every bridge.
- **Tests:** `bridge_never_refills_relays`, `bridge_keeps_blocks_after_split`, `RefillTest.*`.
