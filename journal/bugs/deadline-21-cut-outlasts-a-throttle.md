# deadline-21: a relay's port stays at a 64th after its mesh paths were throttled

**Found by** a model tester. Rank 2. **Open** in part.

**How it shows.** In the tester's runs, a relay with `uplink_mbit = 1000` and 16 clients had its way to both peers policed to 8 Mbit/s
during one block. Blocks of 1.5 MB that came 10, 35 and 60 s after that each took 14 s to the last client, and 0.3 s without the fault.

**Cause.** `LossMeter` takes a loss at most peers for the port's. A cut below the policer ends the loss, so it is not undone.
Each cut put the knee, above which growth is cautious, at half of the rate before it or less. A trace showed two cuts, from 990 to 15.5 Mbit/s,
a knee of 9.8, and a rate of 16.9 after the whole of the next block.

**Fix.** A run of cuts for one loss puts the knee at half of the rate before the first.
In three runs the next block took 5.1 to 9.5 s, and the two after it 0.5 to 1.8 s.

**Cost.** A port that really is slow grows into its limit sooner. Behind a lasting policer of 50 or 100 Mbit/s, the times of 16 clients
were about the same before and after. `scenarios/load/slow-entry.toml` was not run again.

**What is left.** The first large block is still late, since only a busy port grows quickly. A throttle that lasts long enough for a second run
of cuts leaves the knee as low as before. A cut that lapses in an idle port would mend both, but a port that really is slow would then
overflow at every block. That was tried only for a server, in [deadline-22](deadline-22-shaped-clients-slow-their-server.md).

**Tests.** `Tallies.ABusyPortRegainsItsRateAfterARunOfCuts`, and `Tallies.CutsEndSoonAfterTheThrottleThatCausedThem`, which is expected to fail.
