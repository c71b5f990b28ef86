# bridge-31: programs and hooks relied on how they were started

- **Found by:** A model tester.
- **How it showed:** Under systemd, which ignores SIGPIPE, a hook's pipeline never ended. With SIGCHLD ignored, failed hooks went untold, and with SIGTERM blocked
  the bridge could not be stopped. As a container's first process it kept a zombie for each hook that left a child.
- **Cause:** Masks and ignored signals pass through `exec`, and the kernel treats process 1 apart.
- **Fix:** Every program unblocks all but SIGHUP, and restores SIGCHLD and SIGTERM. A hook starts with every default. As process 1 the client reaps
  its main thread's children, which the orphans become, and handles the signals that would have ended any other process.
- **Not chosen:** A small parent as process 1. A signal to the group would reach the client twice, and the second ends it at once.
- **Test:** `hooks_inherit_ignored_signals`, also `--first`. Both failed before.
