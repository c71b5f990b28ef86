# client-220: an ordinary stop killed the running hook

- **Found by:** A model tester.
- **How it showed:** After a signal to the bridge's process group, `--on-tip` never finished for one tip, and no restart repeated it.
- **Cause:** Hooks were in the client's group, and the bridge's unit had systemd signal all its processes.
- **Wrong guess:** A process group for each hook. A model tester showed that it then outlived a kill of the client's group, and wrote an older tip after the next run's hook.
- **Fix:** A hook ignores SIGINT, as a shell's background job does, and the unit has `KillMode=mixed`. The unit was not run under systemd. Any other signal to the whole group still ends the hook.
- **Test:** `Cases.group_stop_kills_running_hook`.
