# store-8: a relay that lost its disk announced less work

**Found by** the simulator, whose checker excused it (`../restart-rule.md`).

**How it showed.** On real processes, two relays whose data directories went back from height 5 to 2
announced height 2. So did an emptied relay at height 4 of 5, whose only witness had restarted.

**Cause.** The floor lived only in the data directory, and witnesses' records only in memory.

**Fix.** Each floor record is copied into `floor_dir`, by default the key's folder, before its work is
announced. A copy above the data directory's floor makes the relay distrust that directory. Each relay
also writes its peers' highest announcements to `witnessed`.

**What no design can mend.** Take two histories. In one, a relay is stopped at height 2. In the other it
goes on to announce 5, and then every store that it can read or reach is put back to that moment. It
finds the same bytes and hears the same answers in both. If it may ever announce height 2 in the first,
it does so in the second. So the copy must be on a disk that is not rolled back with the data, or one
witness must be in reach. The simulator models no copy and no kept testimony, so its excuse now stands for
this case.

**Cost.** One more `fdatasync` before each new tip is announced, not measured. A network whose relays all
lose blocks stays silent until the blocks or a longer chain return. In a soak of 100 s that twice rolled
every relay back with the clients cut off, none announced less, and they were silent until about 3.5 s
after the clients returned. A relay that cannot write to
`floor_dir` says so and relies on witnesses alone.

**Test.** `Cases.lost_disk_announces_less`, also with `--witness`.
