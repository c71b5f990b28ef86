# bridge-133: a block that bcoin had refused counted as taken

**Fixed.** **Found by** a model tester. The fix of bridge-129 brought it, and it was never released.

**How it showed.** The `node` trouble never came, the report credited another peer, and each round downloaded the whole branch again.

**Cause.** bcoin calls a block that it has refused a duplicate, and the bridge believed that when it offered the block again.

**Fix.** Such an answer counts only if the node shows the block, whether that was fetched again for a lagging node or for an orphan.
A round ends once the node has had more work than its own chain's, and has
not moved.

**Test.** `Cases.refused_block_counts_as_taken`, also with `--children`.
