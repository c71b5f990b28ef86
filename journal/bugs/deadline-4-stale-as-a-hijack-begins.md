# deadline-4: a client says `stale` as a hijack begins

**Found by** sweeps of `tessera-sim`: 13 of 60,000 seeds with neighbours. Rank 2. **Open.**

**How it shows.** A client that still has a chain, or a pair of one-way paths, is `stale` for 0.1 to 4 s.

**Cause.** Its last proof runs out 3.4 s after the last poll that was answered. It must notice the cut and find its new way in that time.
In three of the four seeds that were read, the spell began 2.5 to 3.3 s after the cut, and the way had several hops or worked in one direction only.

**Test.** `Seed.ThatFailsIsFreshInAQuietSpell`, expected to fail.
