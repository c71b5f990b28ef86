# deadline-22: clients on shaped lines talk their server's rate down

**Found by** a model tester. Rank 2. **Open.**

**How it shows.** Eight cut-off clients, each on a line of 5 Mbit/s with a token bucket of 64 KB, share a server with a free uplink.
In five runs the first block of 1 MB took 1.9 to 2.5 s and the second 5.6 to 6.2 s. The tester saw 9.7 s for the fourth. On even lines each takes 2 s at most.
Now that pushes can make the first cut ([deadline-46](deadline-46-pushes-flood-a-slow-uplink.md)), the first block may be late too: 5.0 s against 3.6, in one run each on a busy machine.

**Cause.** Each client overruns its own bucket, and `Uplink` takes the sum of their repeats for its own line's loss.
All networks that have lost data then share the lowered rate, which an idle port regains only over minutes.
A trace showed cuts from 200 to 67 and 22 Mbit/s in the first block and to 15 in the second, where the lines together carry 40.

**Tried.** The cut lapsed once no reply had left for a second. Four blocks then took 3.3 s at most, in two runs. But a server whose own line is slow
sent 1.65 and 1.73 times what later blocks needed, where `HomeServer.SendsAboutWhatIsNeededAndKeepsItsLineBusy` allows 1.3. It was not kept.
A rate for each losing network, lowered before the shared one, has not been tried.

**Test.** `tests/cases/shaped_clients_slow_their_server.py`, which is expected to fail.
