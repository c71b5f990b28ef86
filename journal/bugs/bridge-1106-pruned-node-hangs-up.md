# bridge-1106: the bridge asked a pruned node for old blocks, and lost it

- **Found by:** a model tester, with a stand-in for Bitcoin Core.
- **How it showed:** One of two relays in reach was stuck 300 blocks behind. The node hung up at each refill, and had 0 of 6 new blocks in time.
- **Cause:** The bridge ignored the node's service bits (BIP 159). It did the same when the node was 300 ahead of all relays.
- **Fix:** A node lists headers up to its own tip, so the list's length is the depth. From a node with only the recent blocks, nothing is asked for if it is over 288.
- **Test:** `Cases.refill_makes_pruned_node_hang_up`, whose two forms failed before.
