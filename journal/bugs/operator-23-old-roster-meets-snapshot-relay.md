# operator-23: a client whose roster is mostly out of date gets no tip from relays that began at a snapshot

**Open.** Rank 2. **Found by** a model tester.

**How it showed.** Of two relays, one had started from a snapshot and the other had changed its key. A new client with the earlier, unsigned roster
heard the first, had no tip after 20 s, and gave the false reason `small_datagrams_only`.

**Cause.** No checkpoint has a majority of the client's roster, so it reads headers from the genesis block. The relay has none below its snapshot.

**No fix was tried.** P6 forbids the client to trust fewer signatures. So the relay would have to fetch the older headers with a snapshot, which takes a new
exchange between relays and a header tree whose root can move down.

**Test.** `Cases.old_roster_meets_snapshot_relay`, which is expected to fail.
