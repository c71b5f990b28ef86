# deadline-414: a deaf pool's small block waits behind repeats of large ones

- **State:** Closed. The fix of client-61 brought it.
- **Found by:** a model tester.
- **How it showed:** With eight addresses for each relay, a pool that heard nothing sent four blocks of 0.95 MB, 2 s apart, and then one of 100 kB. That took 6 to 10 s, and 0.1 s before. With two addresses it took 1.3 s.
- **Cause:** `room_at` takes its limit from the asking block's size, but sums the pushes of all blocks.
- **Fix:** The limit is that of the largest block in need.
- **Test:** `DeafPools.SendASmallBlockAheadOfTheRepeatsOfLargeOnes`, which failed before.
