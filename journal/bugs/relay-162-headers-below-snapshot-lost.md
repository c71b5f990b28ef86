# relay-162: headers below a snapshot were lost when all relays restarted

**Found by** a model reviewer, among the manual's limits.

**How it showed.** A client whose roster was too old for a checkpoint then got no tip.

**Cause.** They were kept only in memory.

**Fix.** They are stored in `older-headers`, and checked against the relay's root when they are read.

**Cost.** 84 MB of disk for each year below the snapshot.

**Test.** `Cases.old_roster_meets_snapshot_relay/--restart`.
