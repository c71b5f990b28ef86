# bridge-1200: a peer that takes no transactions made a pool's secrets public

- **Found by:** a model tester, with a stand-in for Bitcoin Core.
- **How it showed:** Two pools had the same 40 private transactions, and each node's one other peer took only blocks. 39 reached a plain client.
- **Cause:** Any peer that was not a bridge counted as having been told.
- **Fix:** A peer counts only if it takes that transaction. Two more forms were found by reading. A peer's fee filter keeps from it a transaction whose fee the pool was paid in private, and a peer on a private network may be the pool's own second node.
- **Not known:** A pool's second node at a public address still counts as a stranger. The fields for the last two forms are Bitcoin Core's, and no real one was run.
- **Tests:** `Cases.private_transactions_stay_in` with `--blocks-only`, which failed before, and `Transactions.*`.
