# deadline-22: clients on shaped lines talk their server's rate down

**Found by** a model tester. Rank 2. **Closed.**

**How it shows.** Eight cut-off clients, each on a line of 5 Mbit/s with a token bucket of 64 KB, share a server with a free uplink.
In five runs the first block of 1 MB took 1.9 to 2.5 s and the second 5.6 to 6.2 s. The tester saw 9.7 s for the fourth. On even lines each takes 2 s at most.
Now that pushes can make the first cut ([deadline-46](deadline-46-pushes-flood-a-slow-uplink.md)), the first block may be late too: 5.0 s against 3.6, in one run each on a busy machine.

**Cause.** Each client overruns its own bucket, and `Uplink` takes the sum of their repeats for its own line's loss.
All networks that have lost data then share the lowered rate, which an idle port regains only over minutes.
A trace showed cuts from 200 to 67 and 22 Mbit/s in the first block and to 15 in the second, where the lines together carry 40.

**Tried.** The cut lapsed once no reply had left for a second. Four blocks then took 3.3 s at most, in two runs. But a server whose own line is slow
sent 1.65 and 1.73 times what later blocks needed, where `HomeServer.SendsAboutWhatIsNeededAndKeepsItsLineBusy` allows 1.3. It was not kept.
A rate for each losing network, lowered before the shared one, has not been tried.

**Fix.** The place of a loss tells whose line it was. After a pause an asker's queue has room for 30 datagrams, which is 100 ms at 3 Mbit/s. A port's own full queue spares no part
of a reply. So repeats move the rate only while over 5% of those openings are lost too.

A second cause showed then. A neighbour's rate was measured only by the spacing of a reply. Once it was low, requests were so small that a bucket passed each reply at once,
so it never rose again, and a block took 12.9 s. Such a reply now gives a lower bound.

| Seconds for each of six blocks of 1 MB; virtual time, 120 ms round trip | Before | After |
|---|---|---|
| 8 clients shaped to 5 Mbit/s | 2.7, 3.5, 3.7, 3.8, 4.7, 4.8 | 2.6, 2.2, 2.1, 2.4, 2.0, 2.1 |
| 16 shaped to 3 Mbit/s | 10.6, 14.2, 16.7, 11.7, 10.8, 11.0 | 4.9, 3.3, 3.2, 3.3, 3.3, 3.6 |
| 20 shaped to 5 Mbit/s | 8.8, 14.6, 15.8, and over 20 from then on | 4.9, 7.0, 5.5, 4.7, 3.8, 3.2 |
| 4 on free lines, and the server on 10 Mbit/s | 4.5, then 3.8 | 4.6, then 3.7 to 3.9 |

In `HomeServer.*` the blocks cost 2.52, 1.16 and 1.17 times their bytes, against 2.47, 1.12 and 1.12.
In real time, on a busy machine, the eight clients took 4.0 to 6.3 s in one run before, and 2.3 to 4.2 s in four runs after.

| Also tried | Why it lost |
|---|---|
| A loss counts only if the same asker has lost an opening. | An asker that is fed steadily has none. A server on 10 Mbit/s with four clients kept sending 1.5 to 2 times their bytes. |
| Any room in the queue is an opening, and a renewed request is a loss. | Openings of two datagrams were lost, and renewals crossed their replies. Twenty clients again took up to 20 s. |
| Losses before the first lost opening are forgotten. | The first block of `HomeServer.*` cost 2.78 times its bytes. |

**A third cause.** Word of one lost push made the server count all the repeats that it had just laid to its askers' lines, and cut its rate again. Now only lost pushes count there.
Clients also [find their bucket's rate](deadline-222-policer-draws-many-copies.md), and draw under twice a block's bytes. Twenty on 5 Mbit/s then had each of 20 blocks within 4.7 s, where 9 had been late.

**The last cause.** The first pushes over lines that were overrated still cut the server's rate to a third, in every run of sixteen or twenty clients. That rule came from [deadline-46](deadline-46-pushes-flood-a-slow-uplink.md),
and is deleted: clients now notice a flood themselves, and ask for the rest. In virtual time no shaped client then cuts the rate at all. A home server's three blocks cost 2.21, 1.20 and 1.18 times their bytes, against 2.25, 1.17 and 1.15.

**Tests.** `ShapedClients.DoNotSlowTheirServer` and `TwentyShapedClients.*`, now at four distances. `Cases.shaped_clients_slow_their_server` took up to 2.6 s in ten runs, against 4.5 in five before, and has lost its mark.
