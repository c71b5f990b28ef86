# operator-412: a relay with a new key can forget that it has lost blocks

- **State:** Open.
- **Found by:** reading the fix of operator-320.
- **How it showed:** A model tester restored three pruned relays in turn from old backups, each with a new key. Blocks 251 to 300 ended on none. The stranded restart has not been run.
- **Cause:** A relay with a new key that replays part of the chain, is stranded by a peer's damage and is then restarted no longer knows of its loss. It then takes a shallow snapshot.
  Once the old key is revoked, its peers testify only to height 1, which a backup exceeds.
- **Also:** Since operator-320, a relay that is restored from a backup can keep asking for a snapshot below its only peer's damage, or of a peer that cannot make one. It then stays silent until its disk is emptied. No test has that.- **Fix:** None has been tried.
- **Test:** `Cases.restored_key_jumps_to_snapshot` with `--pruned --backup --new-key`, which is expected to fail.
