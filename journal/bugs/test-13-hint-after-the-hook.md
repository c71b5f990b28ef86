# test-13: a test took a hook's line for the last

- **Found by:** `Commands.ACutOffFollowerSaysSoAndRecovers`, which failed once on a busy machine.
- **Cause:** It waited for stderr to end with the hook's line. The client's hint that UDP may be blocked goes there too, and nothing orders the two.
- **Fix:** The hook's line must now be whole, and only the hint may follow it. A model tester checked that.

`Cases.report_outlives_restart` also failed once. It let its stand-in node tell of a block as soon as the bridge had finished the handshake, which may be before the
stand-in has. It now waits for both. That cause was read from the code, and not reproduced.
