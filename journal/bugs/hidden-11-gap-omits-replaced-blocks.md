# hidden-11: a gap left out the blocks that had replaced the tip

Rank 2. **Found by** a model tester.

**How it showed.** A pool with a hidden address was cut off at height 10. Blocks 9 and 10 were replaced, and the relays pruned the replacements.
It told of a gap from 11, so two blocks were neither delivered nor told.

**Cause.** What the user had had was judged by the user's tip, which was still that of the dead branch.

**Fix.** It is judged by the best chain of the client that reports the gap.

**Test.** `Cases.hidden_gap_omits_replaced_blocks`, which failed before.
