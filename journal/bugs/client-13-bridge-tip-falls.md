# client-13: a bridge's tip fell across a restart after a full disk

**Found by** a model tester.

**How it showed.** Its hooks and log gave heights 110, 24 and 110.

**Cause.** A bridge tells of tips ahead of the disk, and yet repeated the stored tip at a start.

**Fix.** It fetches the tip at each start anyway, and now tells of none before that. The stored work remains a
floor.

That still gave heights 110 and 60 if the disk was full and only lagging relays answered. So the state has a file `floor`,
whose room is taken beforehand. When the headers cannot be written, the tip's work is written over it in place.

A model tester found two faults in that. The floor was raised for tips that `follow` never told, which hid its last tip, and
it lacked the hash, so a rival of equal work passed. `Cases.floor_hides_last_tip` and `Cases.floor_lets_rival_be_tip` failed before both were mended.

**Cost.** A bridge that starts with no way to a relay has no tip until it has one. After a full disk it is
`stale` until the relays have as much work as it had. A file system that copies on write may refuse the floor too.

**Tests.** `Cases.bridge_tip_falls_after_full_disk`, also with `--lagging`, which failed before the floor.
