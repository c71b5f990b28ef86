# store-11: a new `retain_blocks` freed nothing on a full disk

**Found by** a model tester.

**How it showed.** The first byte was freed only after N more blocks, and so never on a full disk.

**Cause.** The next base was always an image of the tip, and housekeeping ran only after a stored block.

**Fix.** A store with over 3N blocks takes an image that is N deep at once: `coins` or `coins-older` by a
rename, or else a new one. Housekeeping also runs after a block that the disk refused. A failed image was
tried again only 100 blocks later, and so never while the disk was full; a refused block now ends that wait.

Another model tester found that an image chosen for a former, larger N still had to become N deep. Such an image is now replaced, and on a
full disk from 2N blocks on (`Retention.ThatIsLoweredDoesNotWaitForTheImageOfTheFormerOne`, which fails without that).

**What is left.** A pruning still writes the old headers, 80 bytes a block, and that image if none is deep
enough. It removes `coins-older` to make room. A disk without even that much needs room from the operator.

**Cost.** None.

**Tests.** `Cases.retention_frees_nothing`, `Retention.ThatIsNewPrunesAtOnceButNotAboveItsLimit`,
`Retention.OnAFullDiskIsTriedAgainThoughNoBlockFits`, which fails without the last change.

**Still open.** With `--brim` the case is expected to fail: on a disk without one free byte the relay starts, prunes
nothing, and goes on holding blocks back. No fix was tried.
