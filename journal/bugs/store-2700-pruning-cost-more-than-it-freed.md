# store-2700: pruning took more disk than keeping everything

- **Found by:** A model tester's long run. With coins of 800 MB, a relay that retained 200 blocks took 2.3 GB and wrote 37, and one that kept all took 1.3 and wrote 6.
- **Cause:** Every `retain_blocks` it wrote an image of all coins, whatever the blocks weighed, and it held two of those.
- **Fix:** An image of over 128 MiB waits until the held blocks are as large as the coins, or the disk has room for only two images. In that run no image would have been written.
- **The price:** With large coins and much room, a relay holds up to an image's worth of blocks beyond its retention.
- **Options that lost,** by arithmetic: waiting for two images' worth halves the writes again but adds a third to the peak. Pruning with no image would leave the database as the only copy of the coins.
- **Test:** `Retention.TakesNoImageThatIsLargerThanTheBlocksWhileTheDiskHasRoom`. Without the rule it prunes 50 times in 200 blocks, and with it at most 10. The long run was not repeated.
