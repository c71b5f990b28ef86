# bridge-11: with a validator, a pruning node stops recovery, and a deep fork crawls (open)

- **Found by:** Model testers.
- **How it showed:** An emptied relay stays silent at a block that its node has pruned. A fork 200 deep took 54 s,
  and over 100 s in one later run on a busy machine.
- **Cause:** The node cannot show the bytes of a block from before `witness_time`. The quarantine drops an
  inconclusive block over 100 below the tip, even on a branch that overtakes.
- **Fix:** Blocks from `witness_time` on are no longer read back, so only earlier ones are affected: on the regtest
  preset, all with a commitment. The rest has not been tried. Planned: take such bytes from a peer relay if the
  node has the hash on its chain, and keep an inconclusive block while it is young or leads to the best header.
- **Cost:** None so far.
- **Tests:** `validator_pruned_node` and `validator_deep_reorg_crawls`, both expected to fail.

**Widened by the fix of bridge-7,** as a model tester showed. With a roster whose `witness_time` is far off, as on `regtest`, a relay that was
merely stopped for more blocks than its node keeps cannot catch up either: the node cannot show its copy of any of them. That fix stays, since
serving unjudged witnesses is worse. `Cases.validator_pruned_after_short_stop`, expected to fail.
