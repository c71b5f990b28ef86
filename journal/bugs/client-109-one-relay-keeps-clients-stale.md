# client-109: one relay that withheld or lost a block kept clients `stale`

**Found by** the simulator's seed 910201888.

**How it showed.** A relay announced a block and lost its only copy. Clients that had heard of it were `stale` until the next block.

**Cause.** A header with real work counted against every relay's answers, for ever.

**Fix.** Once nothing has come for 10 s, and every other relay of a whole mesh has said that it lacks the block, it spoils only that relay's answers.
While some relay is dead or out of reach, the client stays `stale` until the next block, since that one may hold it.

**A wrong guess.** That it is enough that no other relay has announced it. An overloaded crowd then had a false `fresh`.

**Open** for a pool with a hidden address, whose joint status has no polls to go by. It cannot simply believe an address that knows the header, since that one may have only just heard of it.

**Cost.** A client that can get no byte of one relay's block, which no other relay has, is `fresh` again after 10 s. The checker's rule for a tip that was heard of ends there too. Its rule for a relay in reach is as before.

**Tests.** `Staleness.ABlockThatOneRelayWithholdsKeepsNobodyStaleForGood`, and that seed.
