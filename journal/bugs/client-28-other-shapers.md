# client-28: history still delayed new tips behind slow or bursty shapers

**Found by** a model tester, trying to break the first fix of client-9.

**How it showed.** While `follow --blocks` fetched history, new tips took 13 s behind a token bucket of 4 Mbit/s and 128 kB, and
14 s at 8 Mbit/s and 1 MB. At 3 Mbit/s and 256 kB none came in 36 s.

**Cause.** The ceiling on a link's rate was set only after four cut replies in 250 ms with over 2 Mbit/s arriving. A slow
line seldom meets both, and behind a large bucket whole replies vanish.

**Fix.** That of [client-9](client-9-shaper-flood.md), which recognises no shaper. The worst tips on those three lines then took
3.1, 1.4 and 3.9 s.

**Test.** `Cases.shaper_other_rates_starves_tips`, which failed before.
