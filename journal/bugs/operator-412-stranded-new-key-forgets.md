# operator-412: a relay with a new key can forget that it has lost blocks

- **Found by:** reading the fix of operator-320, and a model tester.
- **How it showed:** Three pruned relays were restored in turn from old backups, each with a new key. Blocks 251 to 300 ended on none. A restored relay also kept asking for a snapshot below its only peer's damage, or of a peer that can make none.
- **Cause:** Both ends guessed. The relay kept a flag for "refilling", which a restart cleared and which the peers' note of height 1 did not set again. The peer allowed for its damage and its validator only if the asker seemed empty.
- **Fix:** Every peer keeps the most work that each id has ever held, and tells it so for as long as it has less. The relay is owed blocks once it has less. Where a snapshot can be made is a question of its own, whose answer does not depend on the asker. Every stranded relay names that block.
- **Weighed:** To make every relay wait for its whole retention. But the manual promises that any recent snapshot starts a new relay, and mends one that was down. To fetch the blocks below a snapshot afterwards would serve them unvalidated, against P5, and could not bring side blocks back.
- **Cost:** A datagram each 150 ms to a peer that refills. An id whose stolen key has claimed false work takes only deep snapshots from then on.
- **Tests:** `Cases.restored_key_jumps_to_snapshot` with `--pruned --backup --new-key` and `--twice`, `Cases.restored_relay_stuck_below_hole`, `Cases.refill_advises_validator_relay` with `--backup`, `Offers.*`.

## In mid-refill, and beside a stranded peer

- **Found by:** a model tester.
- **How it showed:** A relay that was emptied at height 100 refilled up to a peer's damaged block 150, and then took a snapshot of height 300. Another ignored a deep snapshot and replayed everything. A third refused a snapshot that was deep enough while one peer was stranded.
- **Cause:** It ceased to be owed blocks on passing its old tip, which came with the fix above. And the retention was counted from the lowest tip of any peer.
- **Fix:** It stays owed until it has compared its blocks with its peers' and has their work. The file `owed` says so across restarts. The retention counts from the lowest tip of the peers that do not say that they are behind or silent. A peer whose tip is below the retention is not named as the snapshot's maker.
- **Weighed:** The highest tip, or storing the peers' work. One false claim would then bring a shallow snapshot, or forbid one for good.
- **Cost:** One more small file. While a peer claims work that never comes, a refilled relay still takes only deep snapshots.
- **Tests:** `Cases.refill_past_old_tip_skips_blocks`, also with `--restart`; `Cases.refill_past_old_tip_replays_all`; `Cases.lagging_peer_blocks_deep_snapshot`.
