# client-109: one relay that withheld or lost a block kept clients `stale`

**Found by** the simulator's seed 910201888.

**How it showed.** A relay announced a block and lost its only copy. Clients that had heard of it were `stale` until the next block.

**Cause.** A header with real work counted against every relay's answers, for ever.

**Open.** Commit 0d73bd75 tried this: once nothing has come for 10 s, and every other relay of a whole mesh has said that it lacks the block, it spoils only that relay's answers.
That needed a weaker P8 and a looser checker, and did nothing for a pool with a hidden address. A model tester then showed a false `fresh` with honest relays: after one block had lapsed, that relay's later ones counted for nothing. So it was undone.

**A wrong guess.** That it is enough that no other relay has announced it. An overloaded crowd then had a false `fresh`.

**Tests.** `Staleness.ABlockThatOneRelayWithholdsKeepsNobodyStaleForGood` is expected to fail. Seed 910001484 has the same cause.
