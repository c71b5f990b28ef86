# store-322: relays pruned past the snapshot that a new peer was fetching

- **Found by:** A model, among the manual's limits.
- **How it showed:** 300 blocks came during the fetch. The new relay then stood at height 50, and its peers kept blocks from 320.
- **Cause:** Only heartbeats held pruning back, and a relay sends none before its slow path runs.
- **Fix:** It inquires until the snapshot is installed, and a peer that inquires and is not heard counts as lacking everything. The hour's limit applies as before.
- **Test:** `Cases.pruning_outruns_snapshot_fetch`.
