# bridge-5255: a pool's block that the node had failed on was given up

- **Found by:** a model tester, by reading.
- **How it showed:** A node with a full disk called a later block a duplicate, and was never given the pool's again.
- **Cause:** Any answer for a later block ended one that got none. That is safe for the relays' blocks, which are fetched again, but a pool's may be nowhere else.
- **Fix:** A pool's block stays until the node has had six later ones, or the relays have its child.
- **Cost:** Meanwhile it is tried before each later block, so a node that hangs on it gets those six late.
- **Test:** `PoolServer.APoolsBlockThatTheNodeFailedOnGoesAgainAlthoughItHasAnsweredForAnother`, which failed before.
