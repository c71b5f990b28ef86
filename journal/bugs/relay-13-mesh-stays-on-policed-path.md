# relay-13: the mesh stays on a path that is policed by packets a second

**Open.** Rank 1, another case of relay-4. **Found by** a model tester.

**How it shows.** The family in use is policed to 100 packets a second, and the other is sound. A 1.5 MB block
takes 22 s to reach the peer, `submit` exits 3, and `mesh_path_changes` stays 0.

**Cause.** Counts logged at each heartbeat show two parts.

1. The sender floods the policer, which dropped about 98% of its bytes. Where the peer's own path shares that
   policer, most tallies go unanswered. All echoes take that path too, so probably no path brings its four, and
   nobody wins the race. That the probes on the path in use win it was the first guess; it was not observed.
2. Even after a change of path, the asker keeps the low rate that it learnt (`transfer::Link`, whose ceiling
   doubles in 3 s). At 300 and 500 packets a second, blocks took 2.9 to 4.3 s though the path changed in 0.8 s.

**Tried, and taken out again.** Each step builds on the last.

| Step | Result |
|---|---|
| Keep each path's worst tally sample for a minute. Race only paths that lost 25 points less than the one in use. | 3 of 4 runs took 8.5 to 17 s. |
| Count a race that nobody finishes as loss. Probe the sounder paths with each heartbeat, and move on one echo. | 18 of 18 runs under 2 s at 100 packets a second, but up to 11 s at 300 and 500. |
| Give the asker a new `Link` when the peer's heartbeats settle on another path. | 10 of 10 under 2 s at 300 and 500. At 100, on a busy machine, 3 of 66 took 2.0 to 2.2 s. |

So the last still missed the 2 s. With both families policed it also changed the path 3 and 4 times in 19 s,
against once in one run without it. With 30% loss on both, one run of five changed the path and took 1.6 s;
without it, none of five did, and each took 0.4 s at most.

**Not tried.** Echo each probe by the path that it came by, so that the first race is decided, and keep the
new `Link`.

**Test.** `Cases.mesh_stays_on_policed_path`, expected to fail. `RATE` and `BURST` set the policer.
