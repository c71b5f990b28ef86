# deadline-5: the backlog after a long hijack is late

**Found by** `scenarios/load/hijack-end.toml`, repeated by a model tester. Rank 3. **Open** where the ports are nearly full.

**Could the ports have carried it?** Not in that scenario. 10,000 nodes lack four blocks of 1.5 MB, which is 60 GB.
Eight ports of 10 Gbit/s carry 10 GB a second, so they need 6 s before any framing, and 6.4 s with it.

**What remains.** The ports are 84 to 91% useful while the backlog drains. With
`tessera-sim --crowd hijack-end --block-time T`, the last client waited 3.8 s for T = 1 and 4.7 s for 1.3.
A backlog that fills the ports for 4.4 s or more is late, although it would fit.

**Test.** `Crowds.ABacklogThatThePortsCanCarryArrivesInTime`, expected to fail.
