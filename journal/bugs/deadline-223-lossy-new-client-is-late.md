# deadline-223: at 45% loss a new client's first tip can be late

- **Found by:** A model tester. It is open.
- **How it showed:** 4 of 72 starts took 5.7 to 8.3 s. At 40% none of 48 did. Before deadline-200 it was 13 of 24.
- **Cause:** Not traced. Later blocks come in time, so it is probably in the retries of hello, join and headers.
- **Fix:** None has been tried.
- **Test:** `Cases.lossy_new_client_is_late`, which is expected to fail.
