# bridge-605: the report called the bridge first although one node had the block before

- **Found by:** a model tester.
- **How it showed:** The pool's first node had six blocks 0.5 s before any relay. With a spare, `bridge_first` was 6, and without it 0.
- **Cause:** It was enough that any node took the block from the bridge.
- **Fix:** A take by RPC does not count once a node has said that it had the block. A node says that at once, and takes longer to validate.
- **Wrong guess:** That a later such answer counts too. A model tester showed that a spare which has it from the pool's other node then denies the bridge every block.
- **Open:** If a spare takes the block as a peer, or before the other node has answered, the two cases look the same, and the bridge is credited. With empty blocks that is common: `Cases.report_credits_bridge_for_spare` is expected to fail. It was deleted for a while, wrongly.
- **Test:** `Gains.OfSeveralNodesTheFirstToTellDecides`, which failed before. The tester's script failed in three runs of three before.
