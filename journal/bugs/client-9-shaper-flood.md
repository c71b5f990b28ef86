# client-9: behind a token bucket, a client flooded its own line

**Open,** though much smaller. **Found by** a model tester.

**How it showed.** While it fetched old blocks behind a shaper of 8 Mbit/s with a bucket of 64 kB, new tips
took 6 to 29 s.

**Cause.** A reply fits into the bucket, so its spacing showed the rate of the wire before the shaper. The
backoff had a floor relative to that rate. The tip's download lost two requests, and went behind all old
blocks.

**Fix.** If replies are cut short and under a third of what was asked in 250 ms comes, what came is a ceiling on
the rate. It doubles every 3 s. A new tip that no relay has denied keeps its place.
With that alone the first tip still took up to 6.2 s, 2 s of it waiting for its ancestors. It no longer waits
for a history of over 1,000 blocks.

**A wrong guess.** A ceiling after any heavy loss also slowed clients at a relay's full port, and three `Crowds`
tests failed. It now needs four cut replies, and over 2 Mbit/s that is under a sixteenth of the measured rate.

**Cost.** A moment of heavy loss can set a ceiling too: [client-29](client-29-moment-of-loss.md).

**Test.** `Cases.catching_up_starves_new_tips`. It has passed with only 0.3 s to spare, so it is marked as a known bug.
