# bridge-26: with `--node-rpc` alone, a node that has missed over 64 MB gets none of it

**Open.** Rank 3. **Found by** a model tester, once, with a mock node that was down for 75 blocks of 1 MB. With 60 it got all.

**Cause,** by reading. The parent that is fetched is the lowest of the waiting blocks, so `NodeFeed::add` drops it at once, and it is not fetched again.

No fix was tried, and no test shows it.
