# bridge-5213: `getwork` gave old work after a notice

- **Found by:** a model tester, by reading.
- **How it showed:** Called at a notice, it gave work on the tip before.
- **Cause:** It was not among the calls that depend on the tip, and no call that goes to one node only ever waited.
- **Fix:** Without parameters it waits like the others. With a solution it goes at once.
- **Test:** `Cases.getwork_gives_old_tip`, which failed before.
