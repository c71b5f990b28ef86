# neighbour-5110: unnamed side blocks above the tip never came

- **Found by** a model tester's random trials.
- **How it showed:** A longer branch lost to a shorter one, and announcements had no room to name it. A client behind a neighbour got it only up to the tip's height.
- **Cause:** The search for such blocks ended at the height of the header with most work.
- **Fix:** It covers all headers from the fork window up.
- **Test:** `Cases.unnamed_side_blocks_above_tip_never_come`. Without the fix it fails only in some runs, since an old announcement that names the branch may still be passed on.
