# client-24: a slow clock is reported as `small_datagrams_only`

**Found by** a model tester, with a clock a day slow and a chain of three blocks.

**Cause.** The tip's parent had been refused as early too, so the tip's verdict was "parent unknown".

**Fix.** The diagnosis compares such a tip's time with the clock. It costs nothing.

**Test.** `Cases.slow_clock_wrong_reason`.
