# client-61: replays make a pool upload a block many times

**Open. Found by** `tessera-sim --pools --seed 880000800`, which ranks it as a wrong answer. That seed passes with 6f7cb8e, whose timing differs.

**How it shows.** With replays both ways between a pool and a relay, the pool sends that relay 1,533 upload datagrams in 0.6 s. Its blocks have about 200. The seed breaks no other rule.

**Cause.** It is not traced. A guess is that old upload requests are served again, and that each datagram of the reply draws another replay.

**Test.** `Seed.ReplaysDrawNoStormOfUploadsFromAPool`, which is expected to fail.
