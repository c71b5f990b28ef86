# operator-23: a client whose roster is mostly out of date gets no tip from relays that began at a snapshot

Rank 2. **Found by** a model tester.

**How it showed.** Of two relays, one had started from a snapshot and the other had changed its key. A new client with the earlier, unsigned roster
heard the first, had no tip after 20 s, and gave the false reason `small_datagrams_only`.

**Cause.** No checkpoint has a majority of the client's roster, so it reads headers from the genesis block. The relay has none below its snapshot.

**Fix.** A relay that began at a snapshot reads the headers below it from a peer, by the `GetChain` that every release answers. They count if they
lead from the genesis block to its root. It answers from them whoever reads on from below that root, peers included, so they outlive the relay that replayed the chain.

**Rejected.** Trusting fewer signatures, which P6 forbids. Moving the root of the relay's own tree, which the store, the pruning and the resync all take for where blocks may begin.

**Cost.** 200 bytes of memory for each header below the snapshot, as at any other relay, and 86 bytes from a peer at each start.

**Limit.** They are not stored. If every relay began at a snapshot and all are down at once, nobody has them, and such a client needs the newest roster.

**Test.** `Cases.old_roster_meets_snapshot_relay`, which was expected to fail before.
