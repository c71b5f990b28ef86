# store-16: a block took 4 s while the coin set grew

**Open.** Rank 3. **Found by** a model tester's script, `coin_growth`, which is not among the project's tests.

**How it shows.** At 3ed7ac1 the worst block took 3.6 s beside nine other scripts, and 4.0 s alone, where 2 s are allowed. The median was 0.18 s.
Commit 9eb7dc3, run next, had a worst block of 0.48 s, and 3dd4ad6 had passed once.

**Cause.** Not traced. One of the fixes may have brought it, though [one such stall](../coin-database.md) was seen before them.

**Test.** None yet.
