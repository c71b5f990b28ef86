# bridge-29: pool software that listens at the peer port was taken for a node

- **Found by:** A model tester, with NOMP's block notifier.
- **How it showed:** The critical trouble `node`, while the real node was sound. When the real node left, the listener stood in for it, and nothing said so.
- **Cause:** Every peer that shook hands counted as a node.
- **Fix:** A peer is a node once it shows a chain: by a height in its version, a locator, a block that it names, or headers from one that offers witnesses.
  One named by `--connect` always is. Others are served alike, and left out of troubles and counts.
- **Wrong guess:** That a listener need not be watched at all. A silent node must still be told of the tip again (`PeerTest.ANodeThatLagsAndAsksForNothingIsToldOfTheTipAgain`).
- **Cost:** A node at the genesis block that says nothing after its handshake is not counted.
- **Test:** `stratum_listener_is_lagging_node`, which failed both ways before.
