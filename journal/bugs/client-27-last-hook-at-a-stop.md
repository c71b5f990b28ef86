# client-27: a stop could still lose `--on-tip` runs in silence

**Found by** a model tester, trying to break the fix of client-10.

**How it showed.** As process 1 of a container, the client exited once the last run had begun, and the kernel killed that run. A second
SIGTERM during the wait skipped the rest with no message.

**Cause.** `Hook::drain` waited for a run to start, not to end; and the signals' handler is gone by then.

**Fix.** A stop waits for the runs to end, within the same 8 s. Before it waits, it says how many a second signal would skip.

**Cost.** A hook that never ends delays a stop by 8 s.

**Test.** `Cases.stop_kills_last_hook`, also with `--twice`. Both failed before.
