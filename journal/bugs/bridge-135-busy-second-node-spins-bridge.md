# bridge-135: a call spun while the second node was busy

- **Found by:** a model tester. The fix of bridge-134 brought it, and it was never released.
- **How it showed:** The first node made no template, the second was silent for 7 s, and the third was syncing. One call opened over 50,000 connections, and returned the first node's error.
- **Cause:** `RpcNodes::choose` picked the node worth waiting for among those already tried too. `is_outdone` counted the silent node all the same, so each attempt ended at once.
- **Fix:** Both look only at the nodes that have not been tried.
- **Cost:** If the others fail, a call waits for a silent spare until its question times out, 10 s at most.
- **Test:** `Cases.busy_second_node_spins_bridge`.
