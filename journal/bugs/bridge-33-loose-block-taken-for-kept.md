# bridge-33: with `--node-rpc` alone, a node that called the tip known got none of the blocks below it

- **Found by:** A model tester, trying the fix of bridge-26.
- **How it showed:** A node stayed 30 blocks behind, and the bridge reported no trouble. In one run bcoin held the tip as an orphan, as it does when a bridge
  stops while it catches up. In the other a mock of Bitcoin Core had every header and no block.
- **Cause:** "duplicate" and "inconclusive" were believed, unless this bridge had seen the block refused as an orphan, and even then after a minute.
  The search for the end of the node's chain took a header for a block.
- **Fix:** When a node calls a block known, and has not lately taken its parent, it is asked for that parent. A header with no transactions off the active chain is no block.
- **Cost:** One `getblockheader` for such a block.
- **Limit:** The bridge sees only a gap that ends right below a block that it gives. A hole further down in Bitcoin Core's blocks is left to the peer protocol,
  by which the node got those headers.
- **Test:** `node_rpc_holds_loose_block`, also `--headers`. Both failed before. A real Bitcoin Core was not tried.
