# client-27: a stop can still lose `--on-tip` runs in silence

**Open.** Rank 3. What is left of client-10. **Found by** a model tester, trying to break that fix.

**How it shows.** As process 1 of a container, the client exits once the last run has begun, and the kernel kills that run. A second
SIGTERM during the wait skips the rest with no message.

**Cause.** `Hook::drain` waits for a run to start, not to end; and the signals' handler is gone by then.

**Test.** `Cases.stop_kills_last_hook`, expected to fail.
