# hidden-12: a node's requests were lost when the header tree was replaced

Rank 2. **Found by** a model tester.

**How it showed.** A pool's node asked for old blocks as a long outage began. Afterwards the bridge started from a checkpoint, and the node never got them.

**Cause.** A client drops requests for blocks below its new root. `Errands` took them to be under way, and ignored each repeat.

**Fix.** Whenever a client's tree is replaced, all open errands are given out again.

**Test.** `Cases.hidden_errands_lost_with_tree`, which failed before.
