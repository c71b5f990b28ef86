# deadline-21: a relay's port stays at a 64th after its mesh paths were throttled

**Found by** a model tester. Rank 2. **Open.**

**How it shows.** In the tester's runs, a relay with `uplink_mbit = 1000` and 16 clients had its way to both peers policed to 8 Mbit/s
during one block. Blocks of 1.5 MB that came 10, 35 and 60 s after that each took 14 s to the last client, and 0.3 s without the fault.

**Cause.** `LossMeter` takes a loss at most peers for the port's. A cut below the policer ends the loss, so it is not undone.
The port then grows only as it does beyond a rate that has overflowed.

**Test.** `Tallies.CutsEndSoonAfterTheThrottleThatCausedThem`, which is expected to fail.
