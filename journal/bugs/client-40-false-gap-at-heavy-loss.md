# client-40: a false `gap` on a path that loses just under half

**Open.** Rank 3. **Found by** a model tester.

**How it shows.** One relay prunes, and the other keeps all. A returning client that lost 46 or 48% of what came to it told gaps, mostly of single small blocks,
in 4 of the tester's 28 runs. It told none in 12 runs at 33 to 40%.

**Cause.** In each traced block of two runs, the holder was in reach, and the question to it had been open for 10 s. `BlockTable` counts a question as asked
even if `Questions` or `Egress` drops it, as they do under loss, so that is the likely reason. Counting only questions that left was not tried, for lack of time.

**Test.** `Cases.heavy_loss_gives_false_gap`, expected to fail. It does not show in every run.
