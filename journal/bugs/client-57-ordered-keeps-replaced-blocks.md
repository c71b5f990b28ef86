# client-57: the ordered stream kept blocks that a shorter branch had replaced

**Fixed,** and never released. Rank 3. **Found by** a model tester.

**How it showed.** With `--from 25` and blocks 25 to 30 connected, a branch with more work ended at height 23. The client said `fresh` and disconnected nothing.

**Cause.** The stream compared hashes at the heights that it shared with the new top. There were none, so it took the top for an ancestor.

**Fix.** It keeps the work of its last block. A lower block with as much is no ancestor.

**Test.** `ordered_shorter_branch`, which failed before.
