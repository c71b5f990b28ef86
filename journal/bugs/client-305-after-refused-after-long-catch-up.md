# client-305: `--after` was refused once the stream had gone 4,096 blocks further

- **Found by:** Model testers.
- **How it showed:** A reader died early in a catch-up of 4,200 blocks, and its next start ended with exit code 2.
- **Cause:** The block was sought only among those that the stream could still disconnect.
- **Wrong guesses:** Taking its height from the stored headers left out a top that had been replaced, and a service with a fixed `--from`.
- **Fix:** The stream keeps a mark of each block of the last week, and all that it has disconnected or gone back below. What the state knows of a block outweighs `--from`.
- **Cost:** The file `ordered` has a new version, and grows by up to 240 KB. Earlier ones are read.
- **Test:** `Ordered.ItGoesOnAfter*`, `Ordered.ABlockAboveAnEarlierPlace*`.
