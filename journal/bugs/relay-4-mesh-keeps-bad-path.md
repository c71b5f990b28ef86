# relay-4: the mesh stayed on a path that dropped or throttled data

**Found by** a model tester.

**How it showed.** With one family dropping packets over 1,150 bytes, a block was not saved in 28 s. At 100
kB/s, 950 kB took 9.3 s beside an idle path.

**Cause.** Only small heartbeats chose the path.

**Fix.** While data is sent to a peer that has several paths, four full datagrams go down each with a
heartbeat, and the peer echoes them (`path_race.h`). The relay changes to a path that brings them clearly
sooner. In one run each, the block was saved after 0.08 s with the narrow path, 0.47 s with a policer and 0.26
s with a shaper.

Padded heartbeats were rejected: released relays would not read them, and they pass a throttle.

**Cost.** 5 KB for each path and heartbeat while data flows. Two new message types, which earlier releases
count as `unexpected`. The fix works once both ends have it.

**Tests.** `Cases.mesh_small_mtu_path`, also `--policed` and `--shaped`.
