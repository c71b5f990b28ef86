# deadline-57: the last clients of two large blocks are late

**Found by** a model tester, in `whole-network` at full size.

**How it showed.** Two blocks of 4 MB came 175 ms apart. One blocks-only client of 68,874 had the first 1 ms late.

**Cause.** It had begun to ask an early holder, and declined its lanes because an eighth had come. It took a later lane, and then waited for those that it had stopped.

**Fix.** In a herd, lanes are declined only once half has come. The full-size run was not repeated.

**What is left.** P2 still has no margin in this scenario. With the fix, one blocks-only client at a twentieth was 0.3 s late, and was not traced.
[whole-network.md](../whole-network.md) has the other causes of the last clients.

**Test.** `Herd.ALeafTakesItsLanesThoughAnEarlyHolderHasBegunToServeIt`.

**At a twentieth,** in virtual time, seeds 71 to 73 of `scenarios/scale/twentieth-of-whole-network.toml` take 5.2, 7.8 and 4.4 s, with 3, 24 and no late deliveries.
They were not traced, and no further fix has been tried. `FullSize.TheLastClientsOfTwoLargeBlocksAreInTime` runs the second on request, and is expected to fail.

A later run of seed 72 took 6.7 s, with six late deliveries, all of two blocks that came 32 ms apart. The slowest client got its last bytes from relays, through carriers, only after 6.5 s.
Two others got no data for 0.5 and 0.7 s just before their end, while they pulled from neighbours. The cause of those pauses was not found. With deadline-5's fix and others it takes 6.2 s.

With [spare lanes](../spare-lanes.md) seed 72 takes 6.0 s, with four late deliveries, and seed 9201 at full size 5.9 s, with nine. That entry has the next steps.

[Six causes](../last-clients-of-large-blocks.md) have since been mended. Seed 72 still takes 5.9 s: its last clients are caught in mid-block by the second hijack.
At full size, seeds 9211 and 9213 take 7.1 and 5.6 s, with 122 and 2 late deliveries. Those of 9211 are of single blocks, and were not traced.
