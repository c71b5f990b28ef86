# deadline-2800: a policer with small bursts holds a download to a few Mbit/s

- **State:** Open. Rank 3.
- **Found by:** `tessera-sim --lines --seed 32`. A backlog showed it before, as part of deadline-222.
- **How it shows:** Behind a policer that passes four datagrams at once, 4 MB take 5 to 8 s in virtual time, however fast the line is.
- **Cause:** A reply leaves as one burst, and a node may send about 110 requests a second. So a burst of ten datagrams carries 10 Mbit/s.
- **Tried:** [Requests that name a spacing](../line.md#step-3) took that seed to 2.6 to 4.4 s. They cost a wire field and 100 lines, with a second queue in the fast path, and the lines were still ten times over their floors.
- **Test:** `Policer.WithSmallBurstsPassesTheLargestBlockInTime`, expected to fail.
