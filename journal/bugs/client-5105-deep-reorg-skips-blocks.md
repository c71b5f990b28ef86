# client-5105: a reorganisation below a client's first root skipped blocks

- **Found by** a model tester's record of a run under faults.
- **How it showed:** A client began at height 1,000, from a checkpoint at 863. A branch that forked at 830 won. Blocks 831 to 862 never came, no `gap` was told, and the client was `fresh`.
- **Cause:** The record names blocks down to the first root. If all of those were replaced, the fork was taken to be just below them. The client never had the old branch's headers down there.
- **Fix:** Such a fork is taken to be 4,096 blocks lower, until headers show better. The client reads the new chain that far, and then each holder's side headers in turn, until its old root connects. Meanwhile it is `stale`, and stores nothing, so a restart searches again.
  If no holder in reach has the old branch, it fetches all 4,096 blocks.
- **Wrong guess:** That the search can end when the old root has come. The rest of the old branch was then fetched as side blocks, since the first tip was not found again.
- **The model found** that a gap of the replaced branch stayed sought during the search, so a block came twice (seed 1752).
- **Limit:** If the old branch's headers begin over 4,096 blocks above the fork, the blocks below that are not delivered. A relay holds a side branch of at most 3,584 blocks that has not won.
- **Tests:** `Cases.deep_reorg_skips_lowest_new_blocks`, `Anchors.IfNobodyHasTheReplacedBranch…`, `Deliveries.FollowTheModel`. `Anchors.AForkBelowTheCheckpointIsTakenAtOnce…` expected blocks from the old root up, and expects them from the fork.
