# bridge-43: a bridge told a lower tip after a restart

**Found by** the soak, and shown with a plain kill by a model tester. It broke P6, also in earlier releases.

**How it showed.** A bridge with `--state` was killed while its syncs were slow, and then heard a relay that lagged. `--on-tip` ran for heights 1 to 5, and then for 3.
In the soak the power was cut 30 ms after tip 114, and the next run told 113.

**Cause.** Miners wait for a bridge, so it tells a tip before the disk has it. The next run knew only what the disk had.

**A first fix** wrote each tip to a file with no sync. That outlasted a kill, but no power cut.

**Fix.** A thread of its own writes and syncs `floor` for each tip. The hooks for tips, `rawblock`, the log line, the status and the metrics wait for that, however long it takes.

**Cost.** The nodes get a block up to 20 ms later, for which the bridge waits for the sync. On a slower disk they get it before the record, since a node keeps its own best chain and
must not be starved by the bridge's disk. Notices of headers are the relays' word, and wait for no disk, as in `follow`.

**Test.** `Cases.killed_bridge_tells_lower_tip`, whose `--power-cut` shuts ext4 down with no flush. It failed before.
