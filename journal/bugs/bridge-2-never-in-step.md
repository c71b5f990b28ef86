# bridge-2: the bridge was never in step, and kept its node's blocks back

- **Found by:** A model tester.
- **How it showed:** With only a hidden address, after one relay's false work, or after an old tip from a
  neighbour, the node's earlier block never left.
- **Cause:** Being in step needed an announcement that had reached the bridge's listener, and a status other than
  `stale`.
- **Fix:** It is also in step after 4.5 s of not being stale, or of knowing each answering relay's tip. The false
  `stale` after an old tip lies in the client's record of what is owed.
- **Cost:** Such a block waits 4.5 s after the start.
- **Tests:** `hidden_bridge_never_in_step`, `false_work_keeps_bridge_out_of_step`,
  `old_tip_at_start_keeps_bridge_stale`.
