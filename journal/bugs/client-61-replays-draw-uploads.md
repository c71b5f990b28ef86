# client-61: a deaf pool sent one relay over 2,000 datagrams a second

**Found by** `tessera-sim --pools --seed 880000800`, which ranked it as a wrong answer. Seed 310017395 showed the same.

**How it showed.** With replays both ways between a pool and a relay, the pool sent that relay 1,767 upload datagrams in 0.6 s. Its block had 223.

**Cause.** The relay had eight addresses. A pool that hears nothing pushes a copy to each, since a hijack may have left just one.
In the same seed, with no replay delivered once the block exists, the pool uploads 1,809 datagrams in that second.

**Fix.** All of a relay's addresses together get five copies' worth a second, or 1,500 datagrams if that is more.
At first only the check was changed, to count a piece that went to eight addresses once. That is undone.

**Cost.** A pool that hears nothing may reach the last of a relay's eight addresses a second later.

**Wrong guesses.**

| Guess | What was found |
|---|---|
| Old upload requests are served again. | Every upload bore the token of a push. Each replayed request drew one `absent`. |
| Replayed answers fill the budget of questions, for which copies wait. | A deaf pool uploaded 5,222 datagrams in 5 s under replays, and 4,373 in a cut. With no credit from relays that answer no poll, both figures stayed the same. Any datagram wakes the pool, which then sees sooner that its path has moved to the next address. |

**Tests.** `Seed.ReplaysDrawNoStormOfUploadsFromAPool`, which failed before. `DeafPools.KeepTheirPace…` bounds the copies for each address, with replays and without.
`DeafPools.MakeAStorm…` shows that the check still fires.
