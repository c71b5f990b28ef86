# bridge-605: the report called the bridge first although one node had the block before

- **Found by:** a model tester.
- **How it showed:** The pool's first node had six blocks 0.5 s before any relay. With a spare, `bridge_first` was 6, and without it 0.
- **Cause:** It was enough that any node took the block from the bridge.
- **Fix:** A take by RPC does not count once a node has said that it had the block. A node says that at once, and takes longer to validate.
- **Wrong guess:** That a later such answer counts too. A model tester showed that a spare which has it from the pool's other node then denies the bridge every block.
- **That was a guess.** If a spare takes the block as a peer, or before the other node has answered, the two cases look the same.
- **Second fix:** The bridge was first only if every node that is up took the block from it. If only some did, it is unknown. `getpeerinfo` tells whether a node of `--node-rpc` is also a peer, and so may take it in either way.
- **Cost:** A pool whose nodes pass blocks to each other has more `unknown_first`. `--compare-peer` still measures the lead.
- **Tests:** `Cases.report_credits_bridge_for_spare`, which failed before, and `Gains.TheBridgeWasFirstOnlyIfEveryNodeTookTheBlockFromIt`.
