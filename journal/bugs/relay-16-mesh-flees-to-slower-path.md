# relay-16: the mesh fled from a lossy path to a far slower one

Rank 2, brought by the fix of relay-4. **Found by** a model tester.

**How it showed.** One path lost 20 to 40% and still brought 1.5 MB in 0.1 s. The other was shaped to 2 Mbit/s. The mesh changed
its path 17 times in ten blocks, which took up to 7.8 s.

**Cause.** An idle path always has room for four probes, and the lossy one seldom brought all four, to stay or to come back.
relay-13's rule also gave up any path that lost over a quarter.

**Fix.** A path is proven for five minutes once over half of a burst of 450 KB has passed it, or until over half of 100 KB is lost.
Its loss is then not held against it. One echo is enough for such a path, and for one that has lost far less than the path in use.
In one run each at 20, 28 and 40%, no block took over 0.4 s, with 0, 0 and 2 changes.

**Cost.** None measured. Blocks that are sent as sketches prove no path, so among such a lossy path may still be left, until the
other loses a large block's data.

**Tests.** `Races.APathThatBringsMostOfEachBurst*` and `Races.AThrottledPath*`. The tester's script failed before and passes.
