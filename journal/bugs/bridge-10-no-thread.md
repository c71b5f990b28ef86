# bridge-10: a passing limit on tasks ended the bridge

- **Found by:** A model tester.
- **How it showed:** It exited with "Resource temporarily unavailable" when a 500 kB block came.
- **Cause:** Hashing a large block needed a second thread.
- **Fix:** Without one, the calling thread does the work. Still open: SIGHUP in the first milliseconds, before any
  code of the program runs. No program can close that window (`pool-to-node.md`), and the unit restarts it.
- **Cost:** None.
- **Tests:** `no_thread_ends_bridge`.
