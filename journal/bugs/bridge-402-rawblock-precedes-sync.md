# bridge-402: `rawblock` told of a tip before its record was on the disk

- **Found by:** a model tester.
- **How it showed:** With slow syncs, `rawblock` gave heights 2 to 5. After a power cut it gave 3.
- **Cause:** The fix of bridge-43 missed that the child of the last body was published as soon as it was whole.
- **Fix:** A body is published only once a stored tip is that block, or builds on it.
- **It made likelier:** [bridge-409](bridge-409-rawblock-burst.md).
- **Cost:** `rawblock` waits for one sync. `hashblock` and `tipheader` do not.
- **Test:** `Cases.rawblock_precedes_sync`. `NotifierTest.PublishesTheHashBeforeTheBodyAndEachOnce` required the wrong order, and now requires the right one. It also has its block before the first tip back, whose loss a model tester had noticed.
