# bridge-28: a block that the bridge gave was counted as first from another peer

- **Found by:** A model tester, with a bcoin whose only peer was the bridge, in two runs of three.
- **Cause:** A node announces a block that `submitblock` gave it. The bridge allowed 1 s for the answer, and then counted the announcement for another peer.
  It did the same if the answer was lost, or the node had kept the block as an orphan. After a restart it also counted the tip that its last run had given.
- **Fix:** Once a call has left, another peer was first only if the node answers the first call that it had the block. What a node had when it connected is not counted.
- **Cost:** A block of unknown origin counts for neither side.
- **Tests:** `only_peer_counted_as_other`, also `--restart`, which force the timing and failed before. `Gains.AfterACallOnlyTheNodesAnswerShowsThatAnotherPeerWasFirst`.
