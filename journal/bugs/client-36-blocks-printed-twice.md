# client-36: a client that starts during a split prints blocks twice

**Found by** a model tester.

**How it showed.** A new client first heard a relay that was cut off at height 14, and then the others, 1,500 blocks ahead on another branch.
It printed the first relay's blocks 11 to 14 twice in one run.

**Cause.** The record of what is held refers to the header tree. The new tree began at a checkpoint, and what it did not contain was forgotten.

**Fix.** A client keeps the hashes of the highest 20,160 blocks that it has delivered in this run, as one with hidden addresses already did.

**A wrong guess.** Splits of two relays against two, with branches of up to 500 blocks, did not show it in nine runs of nine clients each.

**Cost.** Up to 1.6 MB. Such blocks are still fetched twice.

**Test.** `Cases.split_at_start_repeats_blocks`, which failed before.
