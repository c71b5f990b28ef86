# client-220: an ordinary stop killed the running hook

- **Found by:** A model tester.
- **How it showed:** After a signal to the bridge's process group, `--on-tip` never finished for one tip, and no restart repeated it.
- **Cause:** Hooks were in the client's group, and the bridge's unit had systemd signal all its processes.
- **Fix:** Each hook has its own group, and the unit has `KillMode=mixed`. The unit was not run under systemd.
- **Test:** `Cases.group_stop_kills_running_hook`.
