# deadline-6: a block that enters by a slow port is late

**Found by** `Crowds.AnEntryThatDropsPacketsBreaksNoPromise`, which was then switched off. Rank 3. **Open.**

**How it shows.** A relay's port passes a tenth of the packets that its `uplink_mbit` says. A block that enters only there
reached the last relay after 2.35 s (`tessera-sim --crowd slow-entry --port packets --seed 20`). Seed 1 takes 1.67 s.

**Could the port have carried it?** Yes. It passes about 1,340 packets a second, and one copy of the block is 340. Seven copies take 1.8 s.

**Cause,** from the times at which the relays held each block. The entry sends to all seven peers at once, ten times too fast, and
serves its clients too. All peers lose alike, so none has a copy to pass on until all nearly have: with `--seed 17`, the first after 2.0 s
and the last after 2.4 s. From the fourth block on they took 0.1 s. Of seeds 16 to 23, one missed P1 and two P2.

**Not tried.** When most peers report a heavy loss of one block, serve the one that lacks least and hold back the others and the clients.

**Test.** That test runs again, and is expected to fail.
