# operator-412: a relay with a new key can forget that it has lost blocks

- **Found by:** reading the fix of operator-320, and a model tester.
- **How it showed:** Three pruned relays were restored in turn from old backups, each with a new key. Blocks 251 to 300 ended on none. A restored relay also kept asking for a snapshot below its only peer's damage, or of a peer that can make none.
- **Cause:** Both ends guessed. The relay kept a flag for "refilling", which a restart cleared and which the peers' note of height 1 did not set again. The peer allowed for its damage and its validator only if the asker seemed empty.
- **Fix:** Every peer keeps the most work that each id has ever held, and tells it so for as long as it has less. The relay is owed blocks just while it has less, so there is no flag. Where a snapshot can be made is a question of its own, whose answer does not depend on the asker. Every stranded relay names that block.
- **Weighed:** To make every relay wait for its whole retention. But the manual promises that any recent snapshot starts a new relay, and mends one that was down. To fetch the blocks below a snapshot afterwards would serve them unvalidated, against P5, and could not bring side blocks back.
- **Cost:** A datagram each 150 ms to a peer that refills. An id whose stolen key has claimed false work takes only deep snapshots from then on.
- **Tests:** `Cases.restored_key_jumps_to_snapshot` with `--pruned --backup --new-key` and `--twice`, `Cases.restored_relay_stuck_below_hole`, `Cases.refill_advises_validator_relay` with `--backup`, `Offers.*`.
- **Open,** as a model tester showed: a relay ceases to be owed blocks once its refill passes its old tip. It then takes a shallow snapshot at a peer's damaged block (`Cases.refill_past_old_tip_skips_blocks`), or ignores a deep one and replays everything. Both came with the fix. And a stranded peer's tip makes an emptied relay refuse a snapshot that is deep enough (`Cases.lagging_peer_blocks_deep_snapshot`). Both cases are expected to fail.
