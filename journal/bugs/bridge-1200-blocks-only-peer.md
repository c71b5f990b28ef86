# bridge-1200: a peer that takes no transactions made a pool's secrets public

- **Found by:** a model tester, with a stand-in for Bitcoin Core.
- **How it showed:** Two pools had the same 40 private transactions, and each node's one other peer took only blocks. 39 reached a plain client.
- **Cause:** Any peer that was not a bridge counted as having been told.
- **Fix:** A peer counts only if it takes that transaction. Two more forms were found by reading. A peer's fee filter keeps from it a transaction whose fee the pool was paid in private, and a peer on a private network may be the pool's own second node.
- **Missed at first,** as a model tester showed: the secrets of a second node that is only a peer were public if the node of `--node-rpc` had a stranger. Now only what is read by RPC can be. And only Bitcoin Core names a peer's network, so the address counts too.
- **Not known:** A pool's second node at a public address still counts as a stranger. The fields for fees are Bitcoin Core's, and no real one was run.
- **Tests:** `Cases.private_transactions_stay_in` with `--blocks-only` and `--second-node`, which failed before, and `Transactions.*`.
