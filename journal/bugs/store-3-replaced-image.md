# store-3: a coin database rebuilt during a snapshot was wrong

**Found by** a model tester.

**How it showed.** The coins of block 64 were labelled as block 63's, and the relay served a double spend.

**Cause.** Images were listed, and then one was read by name. The name had passed to a newer image.

**Fix.** The only way to read an image is `Images::read_at`, which takes the block that is meant and
compares it with the one under the image's checksum. A rebuilding lists the images again if one was
renamed meanwhile.

**Wrong guesses.** Reading the count of renames under the images' lock made a rebuilding wait for the
snapshot's sync.

**Cost.** None.

**Test.** `Cases.rebuild_from_replaced_snapshot`.
