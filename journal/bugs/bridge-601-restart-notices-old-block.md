# bridge-601: a restarted bridge told of blocks below its last tip, or of none

- **Found by:** a model tester, in four ways.
- **How it showed:** After a clean restart, `--on-header` and `hashblock` named an old race's loser, the tip of a lagging relay, or during a cut the tips of a node that was catching up. During a cut, `--on-header` never ran for a node's new blocks.
- **Cause:** `follow` told its notifier of the last run's work, and the bridge did not. Nor had the notifier a block to repeat until a relay gave one.
- **Fix:** The bridge passes on both the work and the stored tip.
- **Wrong guess:** That the last run's tip needs no notice. A model tester showed that a restart can end the call which the first one prompted, so it is repeated once the nodes have a tip (`Cases.restart_drops_owed_notice`).
- **Cost:** Without `--rpc`, the last run's tip is no longer noticed again at a start. If the stored headers end below the last tip that was told, as after a power cut, nothing is repeated until a relay gives a tip.
- **Test:** `Cases.restarted_bridge_notices_*`, `Cases.restart_in_cut_publishes_lower_tips` and `Cases.no_hook_after_restart_in_cut`. All failed before.
- **Missed at first:** Only held tips were stored. If the last notice was of a block that never came, and the bridge restarted while cut off, the repeat named that block's parent. The best notice is now kept as `noticed` in the state directory, and none is given below it (`Cases.restart_repeats_lower_notice`). That costs a sync for each tip, with `--on-header` or `--zmq`. No notice waits for it, so a crash can still forget one that was not yet written.
