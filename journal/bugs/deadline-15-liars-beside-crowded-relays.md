# deadline-15: lying relays can hold a node back for 7 s while the honest ones are crowded

**Open.** Rank 3. **Found by** a model that read the promises: P2 had this as an exception.

**Cause.** A node polls a crowded relay that it does not rely on only every 7 s. If all the relays that it subscribes to lie together, it hears of a
block only then. No fix was tried, and no test shows it yet.
