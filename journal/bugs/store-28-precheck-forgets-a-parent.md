# store-28: a precheck could forget a coin of the same block

**Found by** `store_bench`, which ended with "precheck gave a wrong result" at blocks of 32 MB.

**How it showed.** A transaction whose parent came earlier in the same batch was called `unknown_input`. No verdict was wrong: its signatures were checked
with its block instead.

**Cause.** Prechecks remembered at least the last 100,000 outputs. A block of 4 MB can have 129,032.

**A wrong guess.** That no block of 4 MB could show it.

**Fix.** They remember as many as the largest block can have. That takes up to 36 MB, where it took 18.

**Test.** `Precheck.KnowsEveryInputThatTheLargestBlockCanMakeForItself`.
