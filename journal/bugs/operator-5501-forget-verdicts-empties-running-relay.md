# operator-5501: `forget-verdicts` deleted a running relay's blocks

- **Found by:** a model tester.
- **How it showed:** Run from another PID namespace, the command exited with 0. The relay went on signing receipts, with three saved blocks in no file.
- **Cause:** It looked for the directory's lock in `/proc/locks`, which hides the locks of other namespaces. It also held nothing while it deleted, so a relay could start meanwhile.
- **Fix:** It opens the directory as a relay does, and holds that lock until it ends. The search in `/proc` is gone.
- **Elsewhere:** `check` used the same search, and now tries a shared lock.
- **Cost:** `check` holds that lock between two system calls. A relay that claims the directory at just that moment is refused, and must be started again. No data is at stake.
- **Test:** `Cases.forget_verdicts_empties_running_relay`.
