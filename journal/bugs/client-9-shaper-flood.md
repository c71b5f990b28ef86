# client-9: behind a token bucket, a client flooded its own line

**Found by** a model tester.

**How it showed.** While it fetched old blocks behind a shaper of 8 Mbit/s with a bucket of 64 kB, new tips
took 6 to 29 s.

**Cause.** A reply passes a shaper in one piece, so its spacing showed the rate of the wire before it, 10 Gbit/s. The
backoff had a floor relative to that rate. The tip's download lost two requests, and went behind all old
blocks.

**Fix.** One block can afford that mistake, and a backlog cannot.

- Old blocks ask for nothing while a new one gets on.
- They have a slow start, by what really comes. New blocks keep to its ceiling only while a backlog lasts that has met heavy loss.
- Their window goes by a path's least round trip, since the shaper's queue crept into the usual one and widened it.
- A new tip that no relay has denied keeps its place, and a first tip does not wait for a history of over 1,000 blocks.

Tips then took 1.1 to 1.6 s, where the line needs 1 s.

**Wrong guesses.** A ceiling after any heavy loss slowed clients at a relay's full port. One that tried to recognise a shaper
missed others ([client-28](client-28-other-shapers.md)), and took a moment of loss for one ([client-29](client-29-moment-of-loss.md)).

**Cost.** Catching up starts at 8 Mbit/s, and doubles at most every 125 ms plus a round trip. It pauses for each new block.

**Test.** `Cases.catching_up_starves_new_tips`, which took up to 5.7 s with the earlier ceiling.
