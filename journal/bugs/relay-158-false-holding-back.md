# relay-158: a relay went on blaming a node that was back

**Found by** a model tester.

**How it showed.** After a restart of the node, with a race's loser withheld, the status said until the next block that
the node did not answer.

**Cause.** Only a verdict or an empty quarantine cleared the reason.

**Fix.** It ends when the block of which it was said gets another answer, or leaves.

**Test.** `Cases.node_restart_leaves_false_holding_back`.
