# bridge-5205: a pool's second node made its secrets public

- **Found by:** a model tester, with real bcoins.
- **How it showed:** Two pools each had two nodes, whose only peers were the bridge and each other, at public addresses. All 20 private transactions reached a plain client's node.
- **Cause:** Any peer at a public address counted as a stranger.
- **Fix:** Only peers that the node has drawn by itself count, and it takes more of them than the pool has nodes. See [the rule](../public-transactions.md).
- **Test:** `Cases.second_node_makes_private_transactions_public`, which failed before, and `Transactions.*`.
