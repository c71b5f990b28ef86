# operator-282: a rebuilt relay with a new key took itself for new

- **Found by:** A model tester.
- **How it showed:** Three relays that retain 1,000 blocks were rebuilt in turn, each with a new key under its old id. Each jumped to a shallow snapshot, and 300 saved blocks were then on none.
- **Cause:** A peer forgot a relay's announcement when its key was revoked or it left the roster, and no announcement meant that it had never held blocks.
- **Wrong guess:** That a new relay, too, should skip blocks only if two peers hold them. The manual promises a new relay the snapshot, and four cases rest on that. It now says how deep one must be for relays that replace all the old ones.
- **Fix:** An unsigned note stays in the announcement's place, also while the id is off the roster. It shows no work, so a thief's false work still ends with the key.
- **Cost:** A new relay that is given a former relay's id counts as one that has lost its disk.
- **Test:** `Cases.restored_key_jumps_to_snapshot`, with `--new-key` and `--removed`.
