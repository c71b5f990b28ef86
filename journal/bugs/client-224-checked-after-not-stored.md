# client-224: a checked `--after` was not stored until the next block

- **Found by:** A model tester. The fix of client-115 brought it.
- **How it showed:** After a clean stop, a restart without `--after` connected a block twice, or one that was no child of the reader's top.
- **Cause:** The stream was stored only with new lines.
- **Fix:** It is also stored when the named block has been found.
- **Test:** `Cases.checked_after_is_not_stored`.
