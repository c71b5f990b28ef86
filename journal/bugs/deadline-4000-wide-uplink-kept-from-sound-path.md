# deadline-4000: a wide uplink stayed on policed paths, beside a sound one

- **Found by:** A model tester, on real processes. It broke P1, and was a regression against 8be38202.
- **How it showed:** With three of four relays behind policers of 3.2 Mbit/s, 1.5 MB took 2.3 to 3.8 s. With all at 1.2 Mbit/s and a sound neighbour it took 7 to 12 s. 8be38202 took 0.5 to 1.3 s for either.
- **Causes,** of which the first two came with [the lease by expected time](../line.md#the-lease-goes-by-expected-time):
  1. Beside a holder, a path got only 400 KB. Each policed path seemed fast on its saved credit, and took the lease in turn.
  2. Neighbours were offered the block only if all relays together were under 2.2 Mbit/s.
  3. A node measures its uplink while that is idle, and a policed holder asks without a pause. So its first upload never learned that the uplink is wide.
- **Fix:** A path that reports less than an eighth lost has no such limit. On a wide uplink, a slow holder under 16 Mbit/s lets neighbours in. A long upload measures an unknown uplink although that is busy.

| Beside the holder a path gets | The tester's 14 uploads, real time | Missed of 834 uploads of `--lines`, seeds 0 to 599, virtual time |
|---|---|---|
| 400 KB (before, without the other two fixes) | 1.3 to 12.4 s | 25 |
| All, as in 8be38202 | 0.8 to 1.2 s | 31 |
| 400 KB more than it has acknowledged | 0.5 to 1.8 s | 26 |
| 400 KB more than 1.5 times that | 1.0 to 1.4 s | 30 |
| **All, while it loses little** | 0.9 to 1.3 s | 29 |

- **Why not the third row:** It takes a round trip for each 400 KB, so a larger block or a further relay should still miss P1. That was not measured.
- **Cost:** Where reordering makes a thin uplink seem wide, it is shared again. Seed 545 takes up to 4.9 s, for 2.8. So is one that has just narrowed: [deadline-4004](deadline-4004-narrowed-uplink-is-shared.md).
- **Wrong guess:** That the limit was the only cause. Without it alone, the neighbour's case still took 10.7 s, and a node's first upload 3.7.
- **Tests:** `PolicedPaths.*`. Three of the four failed before.
