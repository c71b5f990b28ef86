# deadline-15: lying relays could hold a node back for 7 s while the honest ones were crowded

Rank 3. **Found by** a model that read the promises: P2 had this as an exception.

**How it showed.** A node's two nearest relays hid a block, and the third said that it was crowded. The block took 7.0 s, and the node said `fresh` for over the 6 s of P8.

**Cause.** A node polled a crowded relay that it did not rely on only every 7 s.

**Fix.** It polls it every 4 s. [Crowded polls](../crowded-polls.md) says how the ports pay for that.

**Wrong guess.** That moving renewals onto the poll would pay. They are 4,500 packets in a run where the polls add 30,000.

**Test.** `CrowdedRelay.IsEnoughWhenTheSubscribedOnesLie`, which failed before.
