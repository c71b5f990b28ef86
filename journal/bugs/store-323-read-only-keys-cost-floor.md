# store-323: a relay with read-only keys kept no copy of its floor

- **Found by:** A model, among the manual's limits.
- **How it showed:** After a restore, such a relay announced height 2 where it had announced 5. And `check` exited with 0 for a `floor_dir` that keeps the relay silent.
- **Cause:** With no `floor_dir` set, a failed write counted as done, so that the relay would still run.
- **Fix:** The default is then the folder of `relay.toml`, and no relay announces without a copy. `check` refuses a `floor_dir` that cannot be written.
- **A fault of the first fix:** A model tester found that the copy was ignored once the key's folder could be written. A start now moves the files there.
- **Cost:** A relay that can write to neither folder needs `floor_dir`. The systemd unit, which runs `check`, starts no relay until that can be written.
- **Test:** `Cases.read_only_keys_cost_floor`.
