# bridge-5201: subscribers stayed at the spare bridge

- **Found by:** a model tester.
- **How it showed:** After a restart of the first bridge, a pool that subscribes and polls kept an empty instant template, although the node had the block.
- **Cause:** Calls returned to the first bridge, and subscriptions did not. Only the bridge that has lent a template repeats its notice.
- **Fix:** `on-marked-up shutdown-backup-sessions` in `haproxy.cfg`.
- **Test:** `Cases.notices_stay_at_spare_bridge`, which failed with the old file.
