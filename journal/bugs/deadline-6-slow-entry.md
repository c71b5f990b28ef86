# deadline-6: a block that enters by a slow port is late

**Found by** `Crowds.AnEntryThatDropsPacketsBreaksNoPromise`, which was then switched off. Rank 3.

**How it showed.** A relay's port passes a tenth of the packets that its `uplink_mbit` says. A block that entered only there
reached the last relay after 3.3 s (`tessera-sim --crowd slow-entry --port packets --seed 20`).

**Could the port have carried it?** Yes. It passes about 1,340 packets a second, and seven whole copies of the block take 1.8 s. The peers lacked little more than a sketch.

**Cause.** The relay sent its clients up to 4,600 datagrams a second. The port dropped nine in ten, and with them the peers' data, the heartbeats,
and the tallies by which the relay would have cut its rate.

**Fix.** `RightOfWay`: while most peers still lack a tip after 0.5 s, and ask for it or hear nothing, a busy port sends clients no data. Seeds 20 and 21 now take 1.2 and 1.3 s.

**Wrong guess.** That the seven peers starved each other.

**Cost.** Peers that lie, or that no block data reaches, can take 1.5 s of a busy port from its clients for each block. A one-way cut that has just begun takes 0.5 s.

**A fault of the first fix,** found by a model tester: peers that had just died counted as starving, so a client on 3 Mbit/s waited 5.6 s. A peer now counts only if its heartbeats
still come (`LostPeers.*`).

**Test.** That test, which no longer counts as expected to fail.

**Not all seeds hold.** At 88f8b515, two of seeds 100 to 131 of `tessera-sim --crowd slow-entry --port packets` fail. The slowest mesh took 2.06 s. They were not traced.

**Seed 1, traced.** It failed at fc2b0e5e, which only moved some datagrams by 0.1 ms. The entry relay never learns that its port drops two thirds of what it sends its clients, and goes on so for seconds.
A block that is submitted meanwhile finds the port full. Single datagrams mostly pass, but of each train of ten pieces none to three do, so the upload took 4.6 s.
[Spacing short replies](deadline-6-spread-uploads.patch) where most is lost brought that to 0.9 s. It was not kept, since a later block then took 3.4 s to reach all relays.
What is wanting is that a relay paces by what its clients receive.

**A partial mend.** `RightOfWay` rested the port, and then let it go on at the rate at which it had overflowed. Starving peers now count as the heaviest of reports, and take the rate to the port's floor of one half.
In virtual time, so many seeds broke a promise:

| | Seeds 1 to 24, on which it was chosen | Seeds 100 to 147 |
|---|---|---|
| Before | 5 | 9 |
| Down to the floor (kept) | 3 | 5 |
| A lasting halving for each block | 1 | |
| The same, only while askers report over 10% loss | 4 | |

0.5.0 fails 4 of seeds 1 to 16, so the test's two seeds pass partly by luck, before and now. Askers report 2 to 4% at a port that drops half, since they say nothing of a reply that is lost whole.
The lasting halving was not kept: peers that lie, or a mesh that is slow for another reason, could take the port down to a sixty-fourth. The bug stays open.

**Missed heartbeats.** A trace showed what the entry does learn at once: its peers' heartbeats go on coming, and echo none of its own. `LossMeter` now takes two missed beats at most peers for a loss of one half,
and `RightOfWay` is deleted. Only a majority of the peers can cause that, and the cut lapses as a tally's does.

| It counts | Slow entry | Ports that are a tenth too slow, at 110% load |
|---|---|---|
| Always, as a loss of three quarters | Seed 3: the mesh takes 0.16 s, for 4.0 | Goodput falls from 62 to 40%, and from 59 to 18% when smoothed |
| If the port is under three quarters full, or the peers lack its tip | Seed 1 stays at 2.3 times its true rate, and misses P3 | Unchanged |
| If it sends under 55% of its ceiling, or they lack its tip | Passes | Smoothed: 50% |
| If it is under three quarters full, or cut to under a third, or they lack its tip (kept) | 1 of seeds 100 to 123 fails | Unchanged |

That one failure was not traced. A likely cause: missed beats look the same at any overflow, so a third cut is undone as useless. [The patch of step 3](../line-step-3.patch) undoes them only after the deepest.

**The marked test** is `FullSize.ABlockThatEntersByAPortThatDropsPacketsIsInTime`. At 43ca7122, seeds 100 to 154 passed, and in seed 155 the mesh took 3.7 s of virtual time.
