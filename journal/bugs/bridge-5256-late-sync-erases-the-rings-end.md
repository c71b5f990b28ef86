# bridge-5256: a late sync erased the end of the ring in `mined`

- **Found by:** `Mined.KeepsTheNewestInOrderAndNeverGrows`, which failed in 2 of 100 runs on a busy machine.
- **How it showed:** The file opened with its hashes out of order, so the next ones would replace recent blocks.
- **Cause:** The syncer writes each hash again. When it was a whole ring behind, it wrote one over the zero that follows the newest.
- **Fix:** A syncer that has been so far behind writes the zero again when it has caught up.
- **Test:** The same.
