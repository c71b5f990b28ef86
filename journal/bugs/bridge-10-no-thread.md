# bridge-10: a passing limit on tasks ended the bridge

- **Found by:** A model tester.
- **How it showed:** It exited with "Resource temporarily unavailable" when a 500 kB block came.
- **Cause:** Hashing a large block needed a second thread.
- **Fix:** Without one, the calling thread does the work. Still open: SIGHUP in the first milliseconds, before any
  code of the program runs. No program can close that window: sent at once after `exec`, the signal ended a static program
  whose first system call blocks it in 5 of 50 tries. A launcher would so only narrow it. The unit restarts the bridge.
- **Cost:** None.
- **Tests:** `no_thread_ends_bridge`, and `early_reload_kills_bridge`, which is expected to fail.
