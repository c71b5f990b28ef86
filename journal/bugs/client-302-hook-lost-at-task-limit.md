# client-302: a hook that could not start was skipped

- **Found by:** A model tester, by reading.
- **How it showed:** Tips that came while the client could start no process got no run of `--on-tip`.
- **Cause:** A failed start counted as a run.
- **Fix:** The run keeps its place and is tried each second. Of a hook that takes only the newest event, a newer one replaces it.
- **Test:** `Cases.hook_lost_at_task_limit`.
