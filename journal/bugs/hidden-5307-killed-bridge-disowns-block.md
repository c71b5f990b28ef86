# hidden-5307: a restarted bridge took the pool's block for another's

- **Found by:** a model tester.
- **How it showed:** In a hijack, with syncs of 1 s, the bridge was killed after `null`. Its restart raised `kept_in`, and the block never left. A power cut or a full disk did the same.
- **Cause:** `mined` was replaced whole, behind a sync, and the answer did not wait.
- **Fix:** `mined` is a ring that is written in place at once, by a thread that never syncs. [`null` waits](../null-beside-a-hidden-address.md) until the hash is durable or the block is out. The block itself waits for neither.
- **Cost:** The file of 0.6.0 opens whole. That release cannot read the new one, and warns.
- **Test:** `Cases.killed_bridge_disowns_pools_block`, also with `--early`, `--full` and `--power`; `--stuck` shows that the way out needs no sync. `Mined.*`.
