# deadline-12: a relay's made-up chain, passed on by a neighbour, starves a client

**Found by** `tessera-sim --impostors`, in its first 20 seeds. Rank 2.

**How it showed.** One relay announces a tip at height 5,000,199 on a made-up parent. An honest server passes that on. Its clients read the
server's headers again and again: 3,796 pages in about 7 s. In seed 14 a client then never took the true tip, and said `stale`.

**Cause.** The server tells of the false tip and the true one by turns. Each turn began the search for the false one's parent afresh, so it never backed off.

**Fix.** A tip that connects nowhere, and of which the server has no byte, is not looked for at that server.

**Still open.** A rogue server that claims to hold the liar's tip could bring this back. That was not tried.

**Wrong guess.** Two seeds seemed to break P6. The simulated client did not store a checkpoint's root, as the real one does. Now it does.

**Tests.** `Impostor.*`; `Seed.GivesNoWrongAnswerBeside*`.
