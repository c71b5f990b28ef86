# test-8: the lab's checker took a client for cut off that relays were answering

Rank 3. **Found by** a model tester, once, as a hijack came and went: a pool that was judged cut off said `fresh`, and still got blocks.
That run was not kept, so this is a cause that fits it, and not a trace of it.

**Cause.** A carrier passes a question on even if it hears nothing itself, and the relay answers the client directly. That answer is a true proof.
The lab's checker knew one-way paths only through servers that hear the relay. The simulator's already allowed for the others.
Under a hijack of 14 prefixes, 3 of 3,350 clients with two neighbours each are answered so, and none with all their neighbours.

**Fix.** `Chains::answered` follows questions link by link. Such a client is owed nothing, and need not say `stale`.

**Tests.** `OneWay.ACarrierThatHearsNothingIsEnough` shows that the client is right. `Chains.SomeWithNoWayAreAnsweredByWayOfServersThatHearNothing`
compares the lab's spans with a plain search.
