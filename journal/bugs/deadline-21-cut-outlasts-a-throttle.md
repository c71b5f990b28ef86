# deadline-21: a relay's port stays at a 64th after its mesh paths were throttled

**Found by** a model tester. Rank 2.

**How it shows.** In the tester's runs, a relay with `uplink_mbit = 1000` and 16 clients had its way to both peers policed to 8 Mbit/s
during one block. Blocks of 1.5 MB that came 10, 35 and 60 s after that each took 14 s to the last client, and 0.3 s without the fault.

**Cause.** `LossMeter` takes a loss at most peers for the port's. A cut below the policer ends the loss, so it is not undone.
Each cut put the knee, above which growth is cautious, at half of the rate before it or less. A trace showed two cuts, from 990 to 15.5 Mbit/s,
a knee of 9.8, and a rate of 16.9 after the whole of the next block.

**Fix.** A run of cuts for one loss puts the knee at half of the rate before the first.
In three runs the next block took 5.1 to 9.5 s, and the two after it 0.5 to 1.8 s.

**Cost.** A port that really is slow grows into its limit sooner. Behind a lasting policer of 50 or 100 Mbit/s, the times of 16 clients
were about the same before and after. `scenarios/load/slow-entry.toml` was not run again.

**The second fix.** The first large block was still late, since only a busy port grows quickly. Now a cut is undone once the port has been idle for 5 s.
A port that really is slow would then overflow at every block, so that wait doubles with each new cut, up to ten minutes. Such a port overflows at no more than 8 of its first 40 blocks.
Probing the former rate with filler was reasoned out: to outlast a queue it must send for half a second, which overflows a slow port just as a block does.

**Tests.** `Tallies.ABusyPortRegainsItsRateAfterARunOfCuts`; `Tallies.CutsEndSoonAfterTheThrottleThatCausedThem`, which failed before; `Tallies.APortThatStaysSlowOverflowsEverMoreSeldom`.
