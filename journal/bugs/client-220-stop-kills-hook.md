# client-220: an ordinary stop killed the running hook

- **Found by:** A model tester.
- **How it showed:** After a signal to the bridge's process group, `--on-tip` never finished for one tip, and no restart repeated it.
- **Cause:** Hooks were in the client's group, and the bridge's unit had systemd signal all its processes.
- **Wrong guess:** A process group for each hook. A model tester showed that it then outlived a kill of the client's group, and wrote an older tip after the next run's hook. Having hooks ignore SIGINT did the same after Ctrl-C. Both were undone.
- **Fix:** The unit has `KillMode=mixed`. The unit was not run under systemd. A signal to the whole group, such as Ctrl-C, still reaches the hook.
- **Test:** `Cases.group_stop_kills_running_hook`.
