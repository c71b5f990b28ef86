# client-101: `examples/deposits.py` lost the waiting deposits at a restart

**Found by** a model tester.

**How it showed.** After a clean stop and start with `--state`, five deposits that awaited confirmations were never credited.

**Cause.** It kept them in memory, while the stream went on where it was.

**Fix.** It stores them with its top block and `seq`, skips repeated lines, and stops if a line does not fit its top.

**Tests.** `Cases.deposits_lost_at_restart`.
