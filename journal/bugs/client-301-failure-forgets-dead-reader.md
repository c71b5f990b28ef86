# client-301: a client that failed did not repeat its dead reader's lines

- **Found by:** A model tester.
- **How it showed:** A full disk ended first the reader of `follow --ordered` and then the client. The next run skipped the unread lines.
- **Cause:** The closed pipe was looked for only when the runner ended without an error.
- **Fix:** It is looked for at every end.
- **Test:** `Cases.full_disk_loses_dead_readers_lines`.
