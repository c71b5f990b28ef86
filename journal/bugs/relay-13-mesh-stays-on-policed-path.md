# relay-13: the mesh stayed on a path that is policed by packets a second

Rank 1, another case of relay-4. **Found by** a model tester.

**How it showed.** The family in use is policed to 100 packets a second, and the other is sound. A 1.5 MB block
took 22 s to reach the peer, `submit` exited 3, and `mesh_path_changes` stayed 0.

**Cause.** It had three parts.

1. All echoes took the peer's own path. Where that shares the policer, which the data has emptied, no path finished the race.
2. A policer adds no delay and soon has room for four probes, so the path in use could also win it.
3. After a change of path the asker kept the low rate that it had learnt.

**Fix.** A probe is also echoed by the path that it came by. The tallies' loss is kept for each path, and a path that has
just lost 25 points more than another loses the race whatever its probes do (`path_race.h`). The first count is asked for
before any data, so that the first block makes a sample. The asker's `Link` starts over when the peer's heartbeats settle on
another path. In 24 runs, with policers of 30 to 2,000 packets a second and buckets of 10 to 300, on a busy machine, the block took 0.2 to 0.9 s.

**Wrong turns.** An earlier attempt left the echoes on one path and fled on a single echo. It still missed 2 s in 3 of 66 runs.

**Cost.** Up to twice the echoes, of 40 bytes each. Where all paths lose over a quarter, the path changes about every 5 s.
A path that was left for its loss is not taken back for its speed for five minutes. Both ends need the fix.

**Tests.** `Cases.mesh_stays_on_policed_path`, which failed before in about half of its runs at either rate, and `Races.*`.
