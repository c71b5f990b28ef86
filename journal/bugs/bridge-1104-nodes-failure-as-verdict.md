# bridge-1104: a node's own failure was given as a valid block's rejection

- **Found by:** a model tester, with a stand-in for Bitcoin Core.
- **Cause:** Error -25 counted as a verdict, though `submitblock` gives it only when the node itself fails. And any error ended the offers to that node, so with the relays out of reach the block was lost.
- **Fix:** Only a verdict ends them. An error is treated as no answer: the block goes again each second, until the node has judged it or a later one. A result that is no text counts as an error too. So does a rejection that quotes the system or a database, since btcd words every error as one. That is from memory of its source, and it was not run.
- **Tests:** `Cases.node_disk_error_rejects_pools_block`, which failed before, and `PoolCall.AnswersAsANodeDoes`.
