# client-901: a block's timeout ran while it waited behind others

- **Found by:** `node_calls_use_up_ports --validator`, on a machine whose host withheld processor time.
- **How it shows:** `submit` gives up on a run of blocks that the relays are saving steadily. Nothing is lost, and sending them again is safe.
- **Cause:** Up to 512 blocks are under way at once. A block's timeout starts once its parent has been uploaded, and not once that is saved. The case's 300 blocks thus had 10 s together, or 33 ms each, for three calls to the node and a sync, one after another. On three crowded cores they took 3.6 to 9.7 s, with two connections and no pause over 0.25 s. With four runs on a quarter of a core, both runs of the old case timed out.
- **Wrong guess:** That the ports had run out.
- **Fix:** A block's timeout starts anew whenever an ancestor is saved. A run that stands still ends after one timeout, as before.
- **Not chosen:** To stop the clock while the parent is open. A run that stands still would then take a timeout for each block.
- **Test:** `SubmitTimeouts.*`, which failed before. The case now [counts connections](../eased-tests.md), which is what it is about.
