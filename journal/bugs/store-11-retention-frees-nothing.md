# store-11: a new `retain_blocks` freed nothing on a full disk

**Found by** a model tester.

**How it showed.** The first byte was freed only after N more blocks, and so never on a full disk.

**Cause.** The next base was always an image of the tip, and housekeeping ran only after a stored block.

**Fix.** A store with over 3N blocks takes an image that is N deep at once: `coins` or `coins-older` by a
rename, or else a new one. Housekeeping also runs after a block that the disk refused. A failed image was
tried again only 100 blocks later, and so never while the disk was full; a refused block now ends that wait.

Another model tester found that an image chosen for a former, larger N still had to become N deep. Such an image is now replaced, and on a
full disk from 2N blocks on (`Retention.ThatIsLoweredDoesNotWaitForTheImageOfTheFormerOne`, which fails without that).

**With no free byte** that still pruned nothing, since a pruning writes the old headers, an image and a status before it removes
a log. If the disk stays full, the store now removes the indexes of the logs that are to go. An opening can do without
them, and they are larger than the headers. The base then moves to the end of a log with no image, a form that the scrub already
wrote for a damaged one. Punching holes into old blocks was not chosen: a crash before the new base would find them damaged.

**Cost.** Until the next image fits, the database is the only copy of the coins. Another program that takes each freed byte at once
still wins.

**Tests.** `Cases.retention_frees_nothing`, `Retention.ThatIsNewPrunesAtOnceButNotAboveItsLimit`,
`Retention.OnAFullDiskIsTriedAgainThoughNoBlockFits`, which fails without the last change.
`Retention.NeedsNoFreeByteAndSurvivesAPowerCutAtEachStep` failed before, and the case with `--brim` was expected to.
