# client-40: a false `gap` on a path that loses just under half

**Open.** Rank 3. **Found by** a model tester.

**How it shows.** One relay prunes, and the other keeps all. A returning client that lost 46 or 48% of what came to it told gaps, mostly of single small blocks,
in 4 of the tester's 28 runs. It told none in 12 runs at 33 to 40%.

**Cause.** Not traced. A relay has failed for a block after 10 s without an answer or headway, which chance alone may bring about at such a loss. No fix was tried.

**Test.** `Cases.heavy_loss_gives_false_gap`, expected to fail. It does not show in every run.
