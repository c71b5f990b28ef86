# deadline-12: a relay's made-up chain, passed on by a neighbour, starves a client

**Found by** `tessera-sim --impostors`, in its first 20 seeds. Rank 2. **Open.**

**How it shows.** One relay announces a tip at height 5,000,199 on a made-up parent. An honest server passes that on. Its clients read the
server's headers again and again, up to 5,000 datagrams beyond its rate. In seed 14 a client then never took the true tip, and said `stale`.

**Test.** `Seed.KeepsEveryPromiseBesideARelayThatMakesUpAChainAndItsCheckpoints`, expected to fail.
