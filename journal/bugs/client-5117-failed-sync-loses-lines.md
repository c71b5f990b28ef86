# client-5117: a failed sync of the output lost ordered lines

- **Found by** a model tester, who tried to break the fix of [client-5101](client-5101-power-cut-loses-lines.md), before any release.
- **How it showed:** The output's volume was full for 8 s, and `follow` rightly ended with exit code 2. The next run repeated nothing, and after a reboot 190 heights had no line.
- **Cause:** Linux reports a failed write-back once. The end of the run synced again, which passed, and noted all lines as safe.
- **Fix:** One function syncs a stream's output. Its failure sticks, and removes the note, so the next run repeats all lines that are kept.
- **Test:** `Cases.failed_sync_loses_ordered_lines`.
