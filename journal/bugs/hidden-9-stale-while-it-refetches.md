# hidden-9: a pool that lacks nothing is `stale` while its hidden address catches up

**Open.** Rank 2. **Found by** a model tester, trying to break the fix of hidden-5.

**How it shows.** After a stop of 100 blocks the public address fetches them all. A hijack begins while the hidden line, of 10 Mbit/s, is still
fetching its own copies. Each new tip comes in 0.9 s, and the pool says `stale` until that line has caught up.

**Cause.** The status is the best of the clients' own, and what one has delivered does not count for another.

**Not tried yet.** Counting a client as fresh if only blocks that the user has had keep it from that.

**Test.** `Cases.hidden_stale_while_it_refetches`, expected to fail.
