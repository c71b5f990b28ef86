# bridge-8: relays stayed on a losing branch once their node knew 11,100 stale tips

- **Found by:** A model tester.
- **How it showed:** A branch that overtook was withheld for good.
- **Cause:** The limit for callers, 100,000 JSON values, was applied to `getchaintips`, and its failure held the
  side block up.
- **Fix:** Answers may have 2,000,000 values and 64 MB. Beyond that, or on any failure, the block counts as on a
  side branch, so its child is still shown to the node.
- **Cost:** The memory of parsing such an answer.
- **Tests:** `many_chain_tips_stop_reorg`, `RpcValidatorTest.NoNumberOfStaleTipsHoldsASideBranchUp`.
