# deadline-3: some blocks never get out, or never arrive

**Found by** sweeps of `tessera-sim --pools`. Rank 2. **Open.**

**Test.** `Seed.ThatFailsDeliversEveryBlock`, expected to fail.
