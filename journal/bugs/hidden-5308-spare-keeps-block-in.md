# hidden-5308: with two bridges, the pool's block stayed in

- **Found by:** a model tester. The second way was its lead, and showed when it was tried.
- **How it showed:** In a hijack the first bridge said `null`, and died before its hidden address sent. The spare had the block from the node, and only raised `kept_in`.
  It did the same if the first bridge lived, with both of its addresses cut off.
- **Cause:** Only the bridge that is given a block knows whose it is. HAProxy repeats no call that has been answered, and stayed with a bridge that had no way.
- **Fix:** With `--site`, [`null` waits](../null-beside-a-hidden-address.md) until the block is out. `haproxy.cfg` gives blocks to the spare while only that is fresh.
- **Cost:** With `--site` and a hidden address, `null` takes as long as the relays do. While no way is left it is `"inconclusive"`.
- **Left:** A block that came in the seconds before a cut-off bridge turned stale: [hidden-5356](hidden-5356-block-stays-at-cut-off-bridge.md).
- **Test:** `Cases.spare_bridge_keeps_own_block_in`, also with `--answered` and `--dark`.
