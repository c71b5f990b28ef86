# hidden-9: a pool that lacked nothing was `stale` while its hidden address caught up

**Found by** a model tester, trying to break the fix of hidden-5.

**How it showed.** After a stop of 100 blocks the public address fetched them all. A hijack began while the hidden line, of 10 Mbit/s, was still
fetching its own copies. Each new tip came in 0.9 s, and the pool said `stale` until that line had caught up.

**Cause.** The status was the best of the clients' own, and what one had delivered did not count for another.

**Fix.** `JointChain` follows how far the user has had every block, from whichever address. Each client's proofs are judged against that as well.

**Wrong guess.** Telling the hidden client's own `Freshness` would be simpler. But that decides when it turns to neighbours, so its traffic would show what
the public address has had. A twin hears the same, and decides nothing.

**Test.** `Cases.hidden_stale_while_it_refetches`, which was expected to fail before.
