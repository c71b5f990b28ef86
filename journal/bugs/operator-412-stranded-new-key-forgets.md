# operator-412: a relay with a new key can forget that it has lost blocks

- **State:** Open.
- **Found by:** reading the fix of operator-320.
- **How it showed:** It has not been run.
- **Cause:** A relay with a new key that replays part of the chain, is stranded by a peer's damage and is then restarted no longer knows of its loss. It then takes a shallow snapshot.
- **Fix:** None has been tried.
- **Test:** None.
