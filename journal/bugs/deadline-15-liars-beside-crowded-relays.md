# deadline-15: lying relays can hold a node back for 7 s while the honest ones are crowded

**Open.** Rank 3. **Found by** a model that read the promises: P2 had this as an exception.

**How it shows.** A node's two nearest relays hide a block, and the third says that it is crowded. The block took 7.0 s, and the node said `fresh` for over the 6 s of P8.

**Cause.** A node polls a crowded relay that it does not rely on only every 7 s.

**Tried.** Polling it every 4 s passes the test. But the polls then take what overloaded ports need: in `Crowds.PacketsAt150Percent` 28 deliveries
never came, and the crowd did not recover. That is worse than this bug.

**Test.** `CrowdedRelay.*`, expected to fail.
