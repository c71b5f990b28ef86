# client-305: `--after` was refused once the stream had gone 4,096 blocks further

- **Found by:** A model tester.
- **How it showed:** A reader died early in a catch-up of 4,200 blocks, and its next start ended with exit code 2.
- **Cause:** The block was sought only among those that the stream remembers.
- **Fix:** Its height is otherwise taken from the stored headers, and it is checked as if `--from` had been given.
- **Test:** `Ordered.ItGoesOnAfterABlockOfWhichOnlyTheHeaderIsLeft`.
- **Open:** A model tester showed that `--after` still refuses a replaced top after 4,096 more blocks. No test has that.
