# bridge-43: a bridge told a lower tip after a restart

**Found by** the soak, and shown with a plain kill by a model tester. It broke P6, also in earlier releases. **Partly open.**

**How it showed.** A bridge with `--state` was killed while its syncs were slow, and then heard a relay that lagged. `--on-tip` ran for heights 1 to 5, and then for 3.
In the soak the power was cut 30 ms after tip 114, and the next run told 113.

**Cause.** Miners wait for a bridge, so it tells a tip before the disk has it. The next run knew only what the disk had.

**Fix.** Each tip first goes into the file `told`, with no sync, so it outlasts any kill. A thread of its own writes it, since even such a write can wait for a stalled disk.
The bridge waits for that 20 ms at most. And after a restart, its first tip waits 1 to 2 s if a better header is known.

**Open.** A lower tip can still follow a power cut, or a kill while the disk takes no write at all, if the relay that is heard first lags.
Only a sync before each tip would rule that out, and a slow disk would then hold up the miners. `follow` makes that sync.

**Test.** `Cases.killed_bridge_tells_lower_tip`, which failed before. The wait was checked by hand, with `told` deleted: 3, 4 and 5 were told before, and only 5 after. Its `--power-cut` has the open half, and is expected to fail.
