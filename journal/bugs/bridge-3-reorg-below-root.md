# bridge-3: a reorganisation from below the oldest header never reached the relays

- **Found by:** A model tester.
- **How it showed:** The node was at 1,002 and the relays stayed at 1,000.
- **Cause:** The node answered from the genesis block, and headers that did not connect were dropped.
- **Fix:** Such an answer makes the bridge read the older headers, and compare again.
- **Cost:** The memory of those headers, until they are next forgotten.
- **Tests:** `reorg_below_root_never_given`, `PeerTest.ANodeThatForksBelowTheRootMakesTheBridgeReachBack`.
