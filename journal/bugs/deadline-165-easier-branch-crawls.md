# deadline-165: a much easier branch was taken at two blocks a second

**Found by** a model tester.

**How it showed.** Twenty small blocks with more work took 8.3 s.

**Cause.** A block whose parent had not come whole was fetched only if its target was near the tip's, so each round of
offers moved one block.

**Fix.** It is fetched too if its parent is being fetched and has the same target.

**Test.** `Cases.easier_branch_crawls`.
