# operator-16: `check` did not look at `floor_dir`

Rank 3. **Found by** a model tester. The fix of store-8 had brought it.

**How it showed.** `check` said nothing when no copy could be kept, and passed a copy that made `run` exit with 2. A copy in a folder that had
become read-only was not read.

**Fix.** `check`, `run` and `reload` refuse a copy that may not be read, and `check` notes a folder that cannot be written. That is no refusal, since
earlier releases ran with a read-only key folder. The copy is read either way.

**Test.** `Cases.check_ignores_floor_dir`, which fails without the fix.
