# client-28: history still delays new tips behind slow or bursty shapers

**Open.** Rank 2. What is left of client-9. **Found by** a model tester, trying to break that fix.

**How it shows.** While `follow --blocks` fetches history, new tips took 13 s behind a token bucket of 4 Mbit/s and 128 kB, and
14 s at 8 Mbit/s and 1 MB. At 3 Mbit/s and 256 kB none came in 36 s. With `--history 0` all took at most 3.1 s.

**Cause,** by reading. The ceiling on a link's rate is set only after four cut replies in 250 ms with over 2 Mbit/s arriving. A slow
line seldom meets both, and behind a large bucket whole replies vanish.

**Not tried yet.** Asking for no old block while a new one is under way, which would not depend on the rate.

**Test.** `Cases.shaper_other_rates_starves_tips`, expected to fail.
