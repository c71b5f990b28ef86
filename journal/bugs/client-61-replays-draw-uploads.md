# client-61: a pool's pushes were taken for a storm of replays

**Found by** `tessera-sim --pools --seed 880000800`, which ranked it as a wrong answer. Seed 310017395 showed the same. The fault was the simulator's.

**How it showed.** With replays both ways between a pool and a relay, the pool sent that relay 1,767 upload datagrams in 0.6 s. Its block had 223.

**Cause.** The relay had eight addresses. A pool that hears nothing pushes a copy to each, since a hijack may have left just one.
The check counted all that one host sent another in a second, and put anything over 2,000 down to the replays.
In the same seed, with no replay delivered once the block exists, the pool uploads 1,809 datagrams in that second.

**Fix.** A pushed piece counts as often as it goes to any one address. All else counts as before, against the same limit, and each seed gives the same run.

**Wrong guesses.**

| Guess | What was found |
|---|---|
| Old upload requests are served again. | Every upload bore the token of a push. Each replayed request drew one `absent`. |
| Replayed answers fill the budget of questions, for which copies wait. | A deaf pool uploaded 5,222 datagrams in 5 s under replays, and 4,373 in a cut. With no credit from relays that answer no poll, both figures stayed the same. Any datagram wakes the pool, which then sees sooner that its path has moved to the next address. |

Spacing the copies to one relay was not tried. It would delay the block in the very hijack that spare addresses are for.

**Tests.** `Seed.ReplaysDrawNoStormOfUploadsFromAPool`, which failed before. `DeafPools.KeepTheirPace…` bounds the copies for each address, with replays and without.
`DeafPools.MakeAStormOnly…` shows that the check still fires.
