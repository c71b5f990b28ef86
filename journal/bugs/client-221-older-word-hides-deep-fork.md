# client-221: a neighbour's older word hid a fork below the checkpoint

- **Found by:** A model tester.
- **How it showed:** A branch won that forked 260 blocks down. In each of four runs, one to four of ten clients behind servers stayed `stale` until the next block.
- **Cause:** A neighbour repeats each relay's word that the client has not settled. The last of them named the new branch's block before the tip, which has no more work than the old tip. It replaced the better one each time, so when the read ended without a join, the client saw no claim worth a checkpoint.
- **Wrong guess:** That a search was lost when the tree was replaced.
- **Fix:** Holdings that cannot beat the tree leave the neighbour's better claim standing.
- **Not reproduced:** The tester also saw one run in which clients with relays in reach were stuck. 20 runs with 40 such clients, eight of them on crowded cores, did not show that.
- **Test:** `Anchors.ANeighboursOlderWordDoesNotHideAForkBelowTheCheckpoint`. The tester's case passed 8 runs of 8.
