# operator-721: `drain` says "Drained" when the slow path restarts

- **State:** Fixed.
- **Found by:** a model tester.
- **How it showed:** A node reached only the draining relay. Its slow path was killed, or restarted for a move. `drain` exited with 0, the relay was stopped, and the node was `stale`.
- **Cause:** While the store opens, the report lists no fronts, so all of them count as drained.
- **Fix:** A report with no fronts is not drained. If `drain` asks while the slow path has no socket, it still exits with 3, and can be run again.
- **Test:** `Cases.slow_restart_ends_drain`, which failed 10 of 10 runs before, and passed 10 of 10 after.
