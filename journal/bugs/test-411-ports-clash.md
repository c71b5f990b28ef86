# test-411: tests of whole programs shared their ports

- **Found by:** `Snapshot.OneWithAnotherDigest…`, repeated with 20 to 24 side by side.
- **How it showed:** It hung in 4 of 662 runs. In the three that were inspected, a relay was not running.
- **Cause:** Probably that another test took a port before its relay had bound it. No log was kept.
- **Fix:** Each process of `e2e_tests` has a network namespace of its own.
- **Test:** With a namespace each, it hung in none of 193 runs.
