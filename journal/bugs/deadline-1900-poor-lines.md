# deadline-1900: throttled paths, reordering and growing queues made blocks late

- **Found by:** a model tester, from other projects' reports. Rank 3.
- **How it showed:** Blocks of 1.5 MB took 12.6 s beside a nearest relay at 1 Mbit/s, 8.5 to over 20 s under reordering of 80 ms, and 4.8 to 6.6 s on 6 Mbit/s behind a queue that had just built up.
- **Cause:** A relay's replies were booked to the whole downlink, a reordered reply was taken for a slow one, and the window followed a rise of the round trip only slowly.
- **Fix:** [`transfer::Line`](../line.md). On real processes the three take 0.5 to 1.0, 0.3 to 0.5 and 4.3 to 4.6 s.
- **Tests:** `Cases.slow_near_relay_holds_download`, `reordering_slows_download` and `bufferbloat_makes_blocks_late`, with their twins in `poor_lines_test.cpp`.
