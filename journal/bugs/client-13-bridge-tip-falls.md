# client-13: a bridge's tip fell across a restart after a full disk

**Found by** a model tester.

**How it showed.** Its hooks and log gave heights 110, 24 and 110.

**Cause.** A bridge tells of tips ahead of the disk, and yet repeated the stored tip at a start.

**Fix.** It fetches the tip at each start anyway, and now tells of none before that. The stored work remains a
floor.

**Cost.** A bridge that starts with no way to a relay has no tip until it has one. If the disk was full and
only a lagging relay answers, a lower tip is still possible: nothing remembers the higher one.

**Tests.** `Cases.bridge_tip_falls_after_full_disk`.
