# bridge-26: with `--node-rpc` alone, a node that had missed over 64 MB got none of it

- **Found by:** A model tester, with a mock node that was down for 75 blocks of 1 MB.
- **How it showed:** The node got no block. Nor did one that was 300 small blocks behind when the bridge started.
- **Cause:** A full queue dropped its lowest block, which was the one that the node needed. A missing parent was fetched only within 100 of the tip.
- **Fix:** A full queue drops the highest but one. When the node lacks a parent, the bridge finds the end of its chain with `getblockheader`, by doubling
  and halving, and fetches the next eight blocks. If the node does not answer that call, it goes down a parent at a time.
  Old blocks are left to the peer protocol only while a node is fetching by it.
- **Not chosen:** Always going down by parents. Each block then travels twice, and none is taken until the lowest is reached.
- **Wrong guess:** That fetching a parent any number of times was safe. One that the node refused released its child at once, which had it fetched again
  without rest (`node_rpc_refusal_repeats`). A refusal now leaves the backoff running.
- **Cost:** While a node catches up, one refused `submitblock` and a search for each eight blocks.
- **Test:** `node_rpc_far_behind`, also `--old` and `--terse`. In each the node had got no block before.
