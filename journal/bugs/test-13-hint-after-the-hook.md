# test-13: a test took a hook's line for the last

- **Found by:** `Commands.ACutOffFollowerSaysSoAndRecovers`, which failed once on a busy machine.
- **Cause:** It waited for stderr to end with the hook's line. The client's hint that UDP may be blocked goes there too, and nothing orders the two.
- **Fix:** The test now matches all of stderr: the hook's line once, and the hint before or after it.
