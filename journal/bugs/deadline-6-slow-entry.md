# deadline-6: a block that enters by a slow port is late

**Found by** `Crowds.AnEntryThatDropsPacketsBreaksNoPromise`, which was then switched off. Rank 3. **Open.**

**How it shows.** A relay's port passes a tenth of the packets that its `uplink_mbit` says. A block that enters only there
reached the last relay after 2.35 s (`tessera-sim --crowd slow-entry --port packets --seed 20`). Seed 1 takes 1.67 s.

**Cause.** Not traced. It was the run's first block, before the relay could have seen any loss at its port.

**Test.** That test runs again, and is expected to fail.
